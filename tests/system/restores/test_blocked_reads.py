"""What a reader of released data sees while it waits, and afterwards."""

import errno
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time

import pytest

from support.errors import raises_errno
from support.files import KIB, MIB, assert_same_bytes, create_tree, make_content, write_file
from support.marks import KERNEL_VERSION, parametrize_handler_threads
from support.waiting import call_within, start_blocking_call, start_call, wait_until

CALL_TIMEOUT = 2
MAP_FILE = """
import mmap, sys
with open(sys.argv[1], "rb") as file:
    sys.stdout.buffer.write(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:])
"""
# Python would hide an EINTR by reading again; the netCDF library does not.
READ_ONCE_WITH_SIGNAL_HANDLER = """
import ctypes, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
buffer = ctypes.create_string_buffer(int(sys.argv[2]))
byte_count = ctypes.CDLL(None).read(os.open(sys.argv[1], os.O_RDONLY), buffer, len(buffer))
sys.stdout.buffer.write(buffer.raw[:max(byte_count, 0)])
"""


def map_file(path):
    return subprocess.run([sys.executable, "-c", MAP_FILE, path], capture_output=True, timeout=30)


@parametrize_handler_threads
@pytest.mark.parametrize("pause_seconds", [2, pytest.param(180, marks=pytest.mark.timeout(400))])
def test_programs_get_right_bytes_after_archive_resumes(cluster, pause_seconds):
    mount, output_directory = cluster.mounts[1], cluster.scratch_directory
    names = ["reader", "cp", "cp_within_mount", "tar", "rsync"]
    contents = {name: cluster.create_released_file(name, 5 * MIB + 123) for name in names}
    with cluster.pause_archive():
        reader = cluster.start_blocked_reader(mount / "reader")
        programs = [
            cluster.spawn("cp", mount / "cp", output_directory / "cp"),
            cluster.spawn("cp", mount / "cp_within_mount", mount / "copy"),
            cluster.spawn("tar", "--sparse", "-cf", output_directory / "tar", "-C", mount, "tar"),
            cluster.spawn("rsync", "-a", mount / "rsync", output_directory / "rsync"),
        ]
        cluster.wait_until_restoring(*(mount / name for name in names))
        time.sleep(pause_seconds)
        assert not reader.done()
        assert [program.poll() for program in programs] == [None] * len(programs)

    assert_same_bytes(reader.result(30), contents["reader"])
    assert [program.wait(30) for program in programs] == [0] * len(programs)
    assert_same_bytes((output_directory / "cp").read_bytes(), contents["cp"])
    assert_same_bytes((mount / "copy").read_bytes(), contents["cp_within_mount"])
    assert_same_bytes((output_directory / "rsync").read_bytes(), contents["rsync"])
    with tarfile.open(output_directory / "tar") as tar_file:
        assert_same_bytes(tar_file.extractfile("tar").read(), contents["tar"])
    cluster.assert_fsck_passes()


@parametrize_handler_threads
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT], ids=lambda value: value.name)
def test_blocked_reader_can_be_killed(cluster, signal_number):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        reader = cluster.spawn("env", "--default-signal", "cat", path, stdout=subprocess.DEVNULL)
        cluster.wait_until_restoring(path)
        reader.send_signal(signal_number)
        assert reader.wait(CALL_TIMEOUT) == -signal_number
    assert_same_bytes(path.read_bytes(), content)


def test_handled_signal_does_not_interrupt_read(cluster):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        command = [sys.executable, "-c", READ_ONCE_WITH_SIGNAL_HANDLER, path, len(content)]
        reader = cluster.spawn(*command, stdout=subprocess.PIPE)
        cluster.wait_until_restoring(path)
        reader.send_signal(signal.SIGALRM)
        time.sleep(1)
    assert_same_bytes(reader.communicate(timeout=30)[0], content)


def test_reader_can_be_killed_after_handled_signal(cluster):
    """The kernel sends one interrupt for each request, so the second signal arrives without one."""
    cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        reader = cluster.spawn(sys.executable, "-c", READ_ONCE_WITH_SIGNAL_HANDLER, path, MIB)
        cluster.wait_until_restoring(path)
        reader.send_signal(signal.SIGALRM)
        time.sleep(0.5)
        reader.kill()
        assert reader.wait(CALL_TIMEOUT) == -signal.SIGKILL


@parametrize_handler_threads
@pytest.mark.cluster_options(restore_timeout="2s")
def test_read_times_out_and_later_succeeds(cluster):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with path.open("rb", buffering=0) as file:
        with cluster.pause_archive():
            start_time = time.monotonic()
            with raises_errno(errno.ETIMEDOUT):
                call_within(2 + CALL_TIMEOUT, file.read, MIB)
            assert time.monotonic() - start_time >= 2
            assert cluster.get_state(path)["action"] == "restore"
        assert cluster.wait_until_idle()["restores_completed"] == 1
        assert_same_bytes(file.read(MIB), content)


def test_cancel_fails_reader_and_next_read_restores(cluster):
    content = cluster.create_released_file("file", MIB)
    first, second = cluster.mounts
    with cluster.pause_archive():
        reader = cluster.start_blocked_reader(first / "file")
        cluster.run_firn("hsm", "cancel", second / "file")
        with raises_errno(errno.ECANCELED):
            reader.result(CALL_TIMEOUT)
    assert_same_bytes((first / "file").read_bytes(), content)
    cluster.assert_fsck_passes()


@parametrize_handler_threads
def test_many_blocked_readers_do_not_delay_resident_reads(cluster):
    mount = cluster.mounts[0]
    paths = create_tree(cluster.mounts, "tree", 200, 4 * KIB)
    cluster.archive_and_release(mount / "tree")
    content = write_file(cluster.mounts[1] / "resident", MIB)
    with cluster.pause_archive():
        readers = [start_call((mount / path).read_bytes) for path in paths]
        cluster.wait_until_restoring(*(mount / path for path in paths))
        assert_same_bytes(call_within(CALL_TIMEOUT, (mount / "resident").read_bytes), content)
        assert_same_bytes(call_within(CALL_TIMEOUT, map_file, mount / "resident").stdout, content)
    for path, reader in zip(paths, readers, strict=True):
        assert_same_bytes(reader.result(30), make_content(path, 4 * KIB))


@pytest.mark.cluster_options(no_restore_on_fault=True)
def test_page_fault_fails_at_once_and_starts_restore(cluster):
    """A deferred page fill would hold a page lock, behind which truncate and then the whole directory would hang."""
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        assert call_within(CALL_TIMEOUT, map_file, path).returncode == -signal.SIGBUS
        cluster.wait_until_restoring(path)
        call_within(CALL_TIMEOUT, os.truncate, path, MIB // 2)
        call_within(CALL_TIMEOUT, path.with_name("sibling").touch)
    cluster.wait_until_idle()
    assert_same_bytes(map_file(path).stdout, content[: MIB // 2])


@pytest.mark.cluster_options(no_restore_on_fault=True)
@pytest.mark.skipif(KERNEL_VERSION < (6, 2), reason="the kernel serves sendfile by a direct read, which waits")
def test_sendfile_fails_at_once_and_read_on_same_descriptor_waits(cluster):
    content = cluster.create_released_file("file", MIB)
    path, copy_path = cluster.mounts[0] / "file", cluster.scratch_directory / "copy"
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file, copy_path.open("wb") as output:
        with cluster.pause_archive():
            error = start_call(os.sendfile, output.fileno(), file.fileno(), 0, MIB).exception(CALL_TIMEOUT)
            assert isinstance(error, OSError)
            assert error.errno != errno.EAGAIN
            cluster.wait_until_restoring(path)
            reader = start_blocking_call(file.read, MIB)
            copy = start_blocking_call(shutil.copyfile, path, copy_path)
            time.sleep(1)
            assert not reader.done()
            assert not copy.done()
        assert_same_bytes(reader.result(30), content)
    assert_same_bytes(copy.result(30).read_bytes(), content)


@pytest.mark.cluster_options(no_restore_on_fault=True)
@pytest.mark.skipif(KERNEL_VERSION >= (6, 2), reason="the kernel serves sendfile from the page cache")
def test_sendfile_by_direct_read_waits_and_blocks_no_other_call(cluster):
    content = cluster.create_released_file("file", MIB)
    path, copy_path = cluster.mounts[0] / "file", cluster.mounts[0] / "copy"
    with path.open("rb") as file, copy_path.open("wb") as output:
        with cluster.pause_archive():
            copy = start_call(os.sendfile, output.fileno(), file.fileno(), 0, MIB)
            cluster.wait_until_restoring(path)
            call_within(CALL_TIMEOUT, os.rename, path, path.with_name("renamed"))
            call_within(CALL_TIMEOUT, os.chmod, copy_path, 0o600)
            assert not copy.done()
        assert copy.result(30) == MIB
    assert_same_bytes(copy_path.read_bytes(), content)


@pytest.mark.cluster_options(restore_on_open=True)
def test_restore_on_open_makes_mmap_wait_in_open(cluster):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        mapping = start_call(map_file, path)
        cluster.wait_until_restoring(path)
        call_within(CALL_TIMEOUT, os.rename, path, path.with_name("renamed"))
        assert not mapping.done()
    assert_same_bytes(mapping.result(30).stdout, content)


def test_page_cache_does_not_return_version_before_release(cluster):
    first, second = cluster.mounts
    write_file(first / "file", MIB, seed="old")
    (first / "file").read_bytes()
    content = write_file(second / "file", MIB, seed="new")
    cluster.archive_and_release(second / "file")
    assert_same_bytes(shutil.copyfile(first / "file", cluster.scratch_directory / "copy").read_bytes(), content)
    wait_until(lambda: not cluster.get_state(first / "file")["released"], "the restore")


@pytest.mark.cluster_options(restore_timeout="1s")
def test_read_after_a_short_count_reports_the_error(cluster):
    content = cluster.create_released_file("file", 4 * MIB)
    with (cluster.mounts[0] / "file").open("r+b", buffering=0) as file, cluster.pause_archive():
        with raises_errno(errno.ETIMEDOUT):
            file.read(4 * MIB)
        os.pwrite(file.fileno(), content[: 2 * MIB], 0)
        prefix = file.read(4 * MIB)
        assert 0 < len(prefix) <= 2 * MIB
        assert_same_bytes(prefix, content[: len(prefix)])
        with raises_errno(errno.ETIMEDOUT):
            file.read(4 * MIB)
