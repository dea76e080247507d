"""A caller that the mount may not trace waits for a restore in its open, so that no page fault has to."""

import ctypes
import errno
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.files import KIB, assert_same_bytes
from support.marks import requires_root
from support.timed_calls import CALL_TIMEOUT
from support.waiting import call_within, start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

RESTORE_SECONDS = 8
FILE_SIZE = 32 * KIB
READ_MAPPING = """
import mmap, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
mapping = mmap.mmap(os.open(sys.argv[1], int(sys.argv[2])), 0, access=mmap.ACCESS_COPY)
os.write(1, mapping[:])
"""
WRITE_FROM_MAPPING = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
descriptor = os.open(sys.argv[2], os.O_CREAT | os.O_WRONLY)
os.write(descriptor, mapping)
"""


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    return stopped_cluster


def send_file(source_path, target_path):
    """Unlike os.sendfile, it does not repeat the call after EINTR."""
    with source_path.open("rb") as source, target_path.open("wb") as target:
        if ctypes.CDLL(None, use_errno=True).sendfile(target.fileno(), source.fileno(), None, FILE_SIZE) < 0:
            raise OSError(ctypes.get_errno(), "sendfile failed")


def copy_range(source_path, target_path):
    with source_path.open("rb") as source, target_path.open("wb") as target:
        os.copy_file_range(source.fileno(), target.fileno(), FILE_SIZE)


@pytest.mark.parametrize("copy_file", [send_file, copy_range])
def test_copy_waits_for_a_long_restore(cluster, copy_file):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(copy_file, cluster.mounts[0] / "file", cluster.mounts[0] / "copy")
        cluster.wait_until_restoring(cluster.mounts[0] / "file")
        time.sleep(RESTORE_SECONDS)
    copy.result(timeout=60)
    assert_same_bytes((cluster.mounts[0] / "copy").read_bytes(), content)


def test_unlink_ends_a_waiting_sendfile(cluster, tmp_path):
    cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(get_errno, send_file, path, tmp_path / "copy")
        cluster.wait_until_restoring(cluster.mounts[0] / "file")
        call_within(CALL_TIMEOUT, path.unlink)
        assert copy.result(timeout=CALL_TIMEOUT) == errno.ENOENT


def spawn_program(cluster, program, *arguments):
    command = ["prlimit", "--core=0", sys.executable, "-c", program, cluster.mounts[0] / "file", *arguments]
    return cluster.spawn(*command, stdout=subprocess.PIPE, bufsize=0)


def wait_for_opens(*readers):
    for reader in readers:
        wait_until(lambda reader=reader: is_waiting_in_open(reader.pid), "the open")


def is_waiting_in_open(pid):
    stack = Path(f"/proc/{pid}/stack").read_text()
    return "request_wait_answer" in stack and "fuse_open" in stack


def assert_reader_gets_content(reader, content):
    output, _ = reader.communicate(timeout=60)
    assert reader.returncode == 0
    assert_same_bytes(output, content)


@pytest.mark.parametrize(("size", "flags"), [(FILE_SIZE, os.O_RDONLY), (100, os.O_RDONLY), (FILE_SIZE, os.O_RDWR)])
def test_page_fault_waits_for_a_long_restore(cluster, size, flags):
    """No call on the file's name or attributes needs its pages, so none waits and none ends the wait of the readers."""
    content = cluster.create_released_file("file", size)
    path, new_path = cluster.mounts[0] / "file", cluster.mounts[0] / "renamed"
    with cluster.pause(*cluster.list_processes("mover")):
        readers = [spawn_program(cluster, READ_MAPPING, flags) for _ in range(4)]
        wait_for_opens(*readers)
        for reader in readers:
            reader.send_signal(signal.SIGUSR1)
        os.utime(cluster.mounts[1] / "file", (1, 1))
        assert call_within(CALL_TIMEOUT, path.stat).st_mtime == 1
        call_within(CALL_TIMEOUT, path.chmod, 0o600)
        call_within(CALL_TIMEOUT, os.link, path, path.with_name("link"))
        call_within(CALL_TIMEOUT, path.rename, new_path)
        killed_reader = readers.pop()
        killed_reader.kill()
        killed_reader.communicate(timeout=CALL_TIMEOUT)
    for reader in readers:
        assert_reader_gets_content(reader, content)


def test_page_fault_waits_across_a_restart_of_the_shard(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_opens(reader)
        cluster.kill(*cluster.list_processes("meta"))
        cluster.start_all()
        assert call_within(CALL_TIMEOUT, (cluster.mounts[0] / "file").stat).st_size == FILE_SIZE
    assert_reader_gets_content(reader, content)


def write_byte(path):
    with open(os.open(path, os.O_WRONLY), "wb", buffering=0) as file:
        file.write(b"x")


CHANGES = {
    "write": write_byte,
    "truncate": lambda path: os.truncate(path, 100),
    "create": lambda path: path.open("wb").close(),
}


@pytest.mark.parametrize("mount_index", [0, 1], ids=["own_mount", "other_mount"])
@pytest.mark.parametrize("change", CHANGES)
def test_change_does_not_wait_behind_a_page_fault(cluster, change, mount_index):
    cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_opens(reader)
        call_within(CALL_TIMEOUT, CHANGES[change], cluster.mounts[mount_index] / "file")
        assert call_within(CALL_TIMEOUT, path.stat).st_size == {"write": FILE_SIZE, "truncate": 100}.get(change, 0)
        call_within(CALL_TIMEOUT, path.unlink)
        reader.communicate(timeout=CALL_TIMEOUT)


@pytest.mark.parametrize("mount_index", [0, 1], ids=["own_mount", "other_mount"])
def test_page_fault_follows_a_write_during_the_restore(cluster, mount_index):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_opens(reader)
        call_within(CALL_TIMEOUT, write_byte, cluster.mounts[mount_index] / "file")
    assert_reader_gets_content(reader, b"x" + content[1:])


@pytest.mark.parametrize("size", [FILE_SIZE // 2, FILE_SIZE // 2 + 100, 2 * FILE_SIZE])
def test_page_fault_waits_beside_a_truncation_by_another_mount(cluster, size):
    content = cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_opens(reader)
        call_within(CALL_TIMEOUT, os.truncate, cluster.mounts[1] / "file", size)
        assert call_within(CALL_TIMEOUT, path.stat).st_size == size
        call_within(CALL_TIMEOUT, os.link, path, path.with_name("link"))
    assert_reader_gets_content(reader, content[:size].ljust(size, b"\0"))
    assert_same_bytes(path.read_bytes(), content[:size].ljust(size, b"\0"))


def test_unlink_does_not_wait_behind_a_write_from_a_mapping(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    (cluster.mounts[0] / "copy").touch()
    with cluster.pause(*cluster.list_processes("mover")):
        writer = spawn_program(cluster, WRITE_FROM_MAPPING, cluster.mounts[0] / "copy")
        wait_for_opens(writer)
        call_within(CALL_TIMEOUT, (cluster.mounts[0] / "copy").unlink)
    assert writer.wait(timeout=60) == 0
    assert_same_bytes((cluster.mounts[0] / "copy").read_bytes(), content)


def seek_and_read(path):
    with path.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), file.seek(0, os.SEEK_END), 0)


@pytest.mark.parametrize("size", [FILE_SIZE, FILE_SIZE // 2 + 100])
def test_seeks_follow_a_rename_and_a_truncation_during_the_restore(cluster, size):
    content = cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    os.link(path, path.with_name("link"))
    with cluster.pause(*cluster.list_processes("mover")):
        reads = [start_call(seek_and_read, path) for _ in range(24)]
        cluster.wait_until_restoring(path)
        os.truncate(cluster.mounts[1] / "file", size)
        call_within(CALL_TIMEOUT, path.with_name("link").rename, path.with_name("renamed"))
    assert {read.result(timeout=60) for read in reads} == {content[:size]}


def test_page_fault_on_a_read_only_mount_gets_the_content(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    subprocess.run(["mount", "--internal-only", "-o", "remount,bind,ro", cluster.mounts[0]], check=True)
    assert_reader_gets_content(spawn_program(cluster, READ_MAPPING, os.O_RDONLY), content)
