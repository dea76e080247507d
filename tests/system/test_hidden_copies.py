"""Page faults on a released file and copies of it inside the kernel, by a caller outside the mount's PID namespace."""

import ctypes
import errno
import os
import signal
import subprocess
import sys
import time

import pytest

from support.errors import get_errno
from support.files import KIB, assert_same_bytes
from support.marks import expect_failure, requires_root
from support.timed_calls import CALL_TIMEOUT
from support.waiting import call_within, start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

RESTORE_SECONDS = 8
FILE_SIZE = 32 * KIB
# Prints a line when it has mapped the file, and then the mapping. Meanwhile another thread maps memory for each line of
# its input, for which it needs the lock of the address space.
READ_MAPPING = """
import ctypes, mmap, os, signal, sys, threading
def map_memory():
    while os.read(0, 1):
        mmap.mmap(-1, 4096)
        os.write(1, b"\\n")
signal.signal(signal.SIGUSR1, lambda *_: None)
mapping = mmap.mmap(os.open(sys.argv[1], int(sys.argv[2])), 0, access=mmap.ACCESS_COPY)
source = (ctypes.c_char * len(mapping)).from_buffer(mapping)
content = ctypes.create_string_buffer(len(mapping))
threading.Thread(target=map_memory, daemon=True).start()
os.write(1, b"\\n")
ctypes.memmove(content, source, len(mapping))
os.write(1, content.raw)
"""
WRITE_FROM_MAPPING = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
descriptor = os.open(sys.argv[2], os.O_CREAT | os.O_WRONLY)
os.write(1, b"\\n")
os.write(descriptor, mapping)
"""


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.isolates_mounts = True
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
        time.sleep(RESTORE_SECONDS)
    copy.result(timeout=60)
    assert_same_bytes((cluster.mounts[0] / "copy").read_bytes(), content)


def test_unlink_ends_a_waiting_sendfile(cluster, tmp_path):
    cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(get_errno, send_file, path, tmp_path / "copy")
        time.sleep(RESTORE_SECONDS)
        call_within(CALL_TIMEOUT, path.unlink)
        assert copy.result(timeout=CALL_TIMEOUT) == errno.ESTALE


def spawn_program(cluster, program, *arguments):
    command = ["prlimit", "--core=0", sys.executable, "-c", program, cluster.mounts[0] / "file", *arguments]
    return cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def wait_for_faults(*readers):
    for reader in readers:
        assert call_within(CALL_TIMEOUT, reader.stdout.read, 1) == b"\n"
    time.sleep(1)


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
        wait_for_faults(*readers)
        for reader in readers:
            reader.send_signal(signal.SIGUSR1)
            reader.stdin.write(b"\n")
            assert call_within(CALL_TIMEOUT, reader.stdout.read, 1) == b"\n"
        os.utime(cluster.mounts[1] / "file", (1, 1))
        assert call_within(CALL_TIMEOUT, path.stat).st_mtime == 1
        call_within(CALL_TIMEOUT, path.chmod, 0o600)
        call_within(CALL_TIMEOUT, os.link, path, path.with_name("link"))
        call_within(CALL_TIMEOUT, path.rename, new_path)
        call_within(CALL_TIMEOUT, new_path.open, "rb").close()
        killed_reader = readers.pop()
        killed_reader.kill()
        killed_reader.communicate(timeout=CALL_TIMEOUT)
    for reader in readers:
        assert_reader_gets_content(reader, content)


def test_page_fault_waits_across_a_restart_of_the_shard(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_faults(reader)
        cluster.kill(*cluster.list_processes("meta"))
        cluster.start_all()
        assert call_within(CALL_TIMEOUT, (cluster.mounts[0] / "file").stat).st_size == FILE_SIZE
    assert_reader_gets_content(reader, content)


def write_byte(path):
    with path.open("r+b", buffering=0) as file:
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
        wait_for_faults(reader)
        call_within(CALL_TIMEOUT, CHANGES[change], cluster.mounts[mount_index] / "file")
        assert call_within(CALL_TIMEOUT, path.stat).st_size == {"write": FILE_SIZE, "truncate": 100}.get(change, 0)
        call_within(CALL_TIMEOUT, path.unlink)
        reader.communicate(timeout=CALL_TIMEOUT)


def test_page_fault_waits_beside_writes_of_another_mount(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_faults(reader)
        call_within(CALL_TIMEOUT, write_byte, cluster.mounts[1] / "file")
        time.sleep(1)
    assert_reader_gets_content(reader, b"x" + content[1:])


@pytest.mark.parametrize("size", [FILE_SIZE // 2, FILE_SIZE // 2 + 100, 2 * FILE_SIZE])
def test_page_fault_waits_beside_a_truncation_by_another_mount(cluster, size):
    content = cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING.replace("len(mapping)", "100"), os.O_RDONLY)
        wait_for_faults(reader)
        call_within(CALL_TIMEOUT, os.truncate, cluster.mounts[1] / "file", size)
        assert call_within(CALL_TIMEOUT, path.stat).st_size == size
        call_within(CALL_TIMEOUT, os.link, path, path.with_name("link"))
        time.sleep(5)
    assert_reader_gets_content(reader, content[:100])
    assert_same_bytes(path.read_bytes(), content[:size].ljust(size, b"\0"))


def test_unlink_does_not_wait_behind_a_write_from_a_mapping(cluster):
    """The write holds the lock of its own file during the page fault."""
    cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        writer = spawn_program(cluster, WRITE_FROM_MAPPING, cluster.mounts[0] / "copy")
        wait_for_faults(writer)
        call_within(CALL_TIMEOUT, (cluster.mounts[0] / "copy").unlink)
    writer.communicate(timeout=60)


@expect_failure(
    "a hidden caller's page fault gives SIGBUS if its mount writes the page during the restore", strict=False
)
def test_page_fault_waits_beside_a_write(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING, os.O_RDONLY)
        wait_for_faults(reader)
        call_within(CALL_TIMEOUT, write_byte, cluster.mounts[0] / "file")
    assert_reader_gets_content(reader, b"x" + content[1:])


@expect_failure("after another mount's truncation, a hidden lseek gives ESTALE or ends a waiting fault", strict=False)
def test_page_fault_waits_beside_a_seek_after_a_truncation(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING.replace("len(mapping)", "100"), os.O_RDONLY)
        wait_for_faults(reader)
        os.truncate(cluster.mounts[1] / "file", FILE_SIZE // 2 + 100)
        with (cluster.mounts[0] / "file").open("rb", buffering=0) as file:
            assert call_within(CALL_TIMEOUT, file.seek, 0, os.SEEK_END) == FILE_SIZE // 2 + 100
        time.sleep(5)
    assert_reader_gets_content(reader, content[:100])
