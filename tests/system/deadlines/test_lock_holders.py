"""Each kind of holder of a file's kernel locks against each call on names, all at once in directories of their own."""

import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import subprocess
import sys
import threading
import time
from subprocess import PIPE

import pytest

from support.caching_mount import start_caching_mount
from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.marks import expect_failure, requires_root
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.processes import throttle_process
from support.timed_calls import CALL_TIMEOUT, MNT_FORCE, time_calls
from support.waiting import call_within, start_blocking_call, start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

FILE_SIZE = 256 * KIB
THREAD_COUNT = 3
UNTRACEABLE_DESCRIPTOR_CALL = expect_failure(
    "an untraceable call on a descriptor waits for a whole write", strict=False
)
BLOCK = b"y" * (3 * MIB)


def repeat_call(function, *arguments):
    """Until the mount is killed."""
    while get_errno(function, *arguments) in (0, errno.ETIMEDOUT, errno.EAGAIN):
        time.sleep(0.01)


def write_and_call(function):
    def run_calls(descriptor, *arguments):
        os.pwrite(descriptor, b"x", 0)
        function(descriptor, *arguments)

    return run_calls


def read_and_truncate(descriptor, index):
    """The truncation waits for the pages with the inode locked."""
    os.pread(descriptor, 100, 0) if index > 0 else os.ftruncate(descriptor, 100)


# The flags of the descriptors, and the call that each thread repeats with its descriptor and its index.
HOLDERS = {
    "synchronous_write": (os.O_SYNC, lambda descriptor, _: os.pwrite(descriptor, BLOCK, 0)),
    "synchronous_append": (os.O_SYNC | os.O_APPEND, lambda descriptor, _: os.write(descriptor, BLOCK)),
    "fsync": (0, write_and_call(lambda descriptor, _: os.fsync(descriptor))),
    "fchmod": (0, write_and_call(lambda descriptor, _: os.fchmod(descriptor, 0o600))),
    "lseek": (0, write_and_call(lambda descriptor, _: os.lseek(descriptor, 0, os.SEEK_HOLE))),
    "page_fill": (0, read_and_truncate),
    "writeback": (0, lambda descriptor, _: os.fsync(descriptor)),
}
REMOVALS = {
    "unlink": os.unlink,
    "rename": lambda path: os.rename(path, path.with_name("renamed")),
    "replace": lambda path: os.rename(path.with_name("other"), path),
    "move": lambda path: os.rename(path, path.parent.with_suffix(".moved")),
}
WAITERS = REMOVALS | {
    "create": lambda path: os.open(path, os.O_CREAT | os.O_TRUNC | os.O_WRONLY),
    "link": lambda path: os.link(path, path.with_name("link")),
    "chmod": lambda path: os.chmod(path, 0o640),
    "stat": os.stat,
}


@contextlib.contextmanager
def mount_with_cached_names(cluster):
    process, mount_point = start_caching_mount(cluster)
    try:
        yield mount_point
    finally:
        process.kill()
        ctypes.CDLL(None).umount2(bytes(mount_point), MNT_FORCE)
        subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point], check=False, capture_output=True)


@pytest.mark.parametrize("callers", ["traceable", "cached_names", "untraceable", "untraceable_without_capability"])
def test_calls_on_names_end_behind_each_holder_in_an_outage(stopped_cluster, callers):
    cluster = stopped_cluster
    cluster.denies_tracing = callers.startswith("untraceable")
    if callers == "untraceable_without_capability":
        cluster.launcher = ["setpriv", "--bounding-set", "-dac_read_search"]
    cluster.start_all()
    cases = {f"{holder}-{waiter}": (holder, waiter) for holder, waiter in itertools.product(HOLDERS, WAITERS)}
    for name in cases:
        (cluster.mounts[1] / name).mkdir()
        (cluster.mounts[1] / name / "other").touch()
        write_file(cluster.mounts[1] / name / "file", FILE_SIZE)

    with contextlib.ExitStack() as stack:
        data_nodes = cluster.list_processes("data")
        calls = stack.enter_context(time_calls(cluster))
        mount = (
            stack.enter_context(mount_with_cached_names(cluster)) if callers == "cached_names" else cluster.mounts[0]
        )
        holders, mappings = [], []
        for name, (holder, _) in cases.items():
            flags, function = HOLDERS[holder]
            for index in reversed(range(THREAD_COUNT)):
                holders.append((function, calls.open_file(mount / name / "file", os.O_RDWR | flags), index))
            if holder == "writeback":
                mappings.append(mmap.mmap(calls.descriptors[-1], FILE_SIZE))
                mappings[-1][:] = b"m" * FILE_SIZE
        with cluster.pause(*data_nodes):
            if callers == "cached_names":
                for name in cases:
                    (mount / name / "file").stat()
            for holder in holders:
                start_call(repeat_call, *holder)
            time.sleep(0.3)
            for name, (_, waiter) in cases.items():
                calls.start_call(WAITERS[waiter], mount / name / "file", interval=0, description=name)
            time.sleep(0.5)
            for name in cases:
                calls.start_call(os.stat, mount / name / "absent", interval=0, description=f"stat beside {name}")
                calls.start_call(os.mknod, mount / name / "new", interval=0, description=f"create beside {name}")
            error_numbers = calls.wait_for_errnos()
    assert set(error_numbers) <= {0, errno.ENOENT, errno.EAGAIN, errno.ETIMEDOUT}
    if callers == "traceable":
        outcomes = zip(cases.items(), error_numbers, strict=False)
        assert [name for (name, (_, waiter)), error_number in outcomes if waiter in REMOVALS and error_number] == []


def test_creates_end_behind_page_fills_of_touched_files(cluster):
    """After a change of the mtime, the kernel drops the file's pages, for which it needs their locks."""
    names = [f"file-{index}" for index in range(6)]
    for name in names:
        write_file(cluster.mounts[1] / name, FILE_SIZE)
    with cluster.pause(*cluster.list_processes("data")), time_calls(cluster) as calls:
        for name in names:
            start_call(repeat_call, os.pread, calls.open_file(cluster.mounts[0] / name, os.O_RDONLY), 100, 0)
            time.sleep(0.5)
        for name in names:
            os.utime(cluster.mounts[1] / name, (1, 1))
        for name in names:
            calls.start_call(calls.open_file, cluster.mounts[0] / name, os.O_CREAT | os.O_WRONLY)
        calls.start_calls_on_other_names(cluster.mounts[0])
        assert calls.wait_for_errnos() == [0] * len(names) + [errno.ENOENT, 0]


def test_unlink_does_not_wait_for_writes_from_an_unreachable_mapping(cluster):
    """Each write has the file locked while its buffer is read, so the mount sees no request on that file."""
    write_file(cluster.mounts[1] / "input", 16 * MIB)
    path = cluster.mounts[0] / "output"
    with cluster.pause(*cluster.list_processes("data")), time_calls(cluster) as calls:
        source = memoryview(mmap.mmap(calls.open_file(path.with_name("input"), os.O_RDONLY), 0, prot=mmap.PROT_READ))
        for offset in range(0, len(source), 4 * MIB):
            start_call(os.write, calls.open_file(path, os.O_CREAT | os.O_WRONLY), source[offset : offset + 100])
        time.sleep(0.5)
        calls.start_call(os.unlink, path)
        calls.start_calls_on_other_names(path.parent)
        assert calls.wait_for_errnos() == [0, errno.ENOENT, 0]


def get_errno_behind_synchronous_writes(cluster, waiter, flags=0):
    path = cluster.mounts[0] / "file"
    with time_calls(cluster) as calls:
        descriptors = [calls.open_file(path, os.O_CREAT | os.O_WRONLY | os.O_SYNC | flags) for _ in range(150)]
        with throttle_process(cluster.get_process("meta-0").pid, 0.4, 0.002):
            for descriptor in descriptors:
                start_call(repeat_call, os.pwrite, descriptor, b"x", 0)
            time.sleep(1)
            calls.start_call(WAITERS[waiter], path)
            return calls.wait_for_errnos()[0]


def test_untraceable_create_ends_behind_synchronous_writes_that_succeed(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    assert get_errno_behind_synchronous_writes(stopped_cluster, "create") in (0, errno.EAGAIN)


@pytest.mark.parametrize("callers", ["traceable", "untraceable"])
def test_chmod_ends_behind_synchronous_writes_that_succeed(stopped_cluster, callers):
    stopped_cluster.denies_tracing = callers == "untraceable"
    stopped_cluster.start_all()
    assert get_errno_behind_synchronous_writes(stopped_cluster, "chmod") in (0, errno.EAGAIN)


# Statements of a process that has inherited `descriptor`, and whose working directory holds the file.
OTHER_PROCESS_CALLS = {
    "link": "os.link('file', 'a/b/c/link')",
    "link_of_descriptor": "os.link(f'/proc/self/fd/{descriptor}', 'a/b/c/link', src_dir_fd=descriptor)",
    "fchmod": "os.fchmod(descriptor, 0o640)",
    "ftruncate": "os.ftruncate(descriptor, 0)",
}


@pytest.mark.parametrize(
    ("callers", "waiter"),
    [
        ("traceable", "link"),
        ("untraceable", "link"),
        ("traceable", "link_of_descriptor"),
        ("traceable", "fchmod"),
        ("traceable", "ftruncate"),
    ],
)
def test_call_of_another_process_ends_behind_a_large_write(stopped_cluster, callers, waiter):
    """The write alone would take over 35 s. Its buffer is not resident, so the kernel splits it at each page."""
    cluster = stopped_cluster
    cluster.denies_tracing = callers == "untraceable"
    program = "import os, sys; descriptor = int(sys.argv[1]); print(); input(); "
    program += f"{OTHER_PROCESS_CALLS[waiter]}; print('done')"
    with start_with_slow_uploads(cluster), time_calls(cluster) as calls:
        (cluster.mounts[1] / "a/b/c").mkdir(parents=True)
        descriptor = calls.open_file(cluster.mounts[0] / "file", os.O_CREAT | os.O_WRONLY)
        # Without -I, the imports would look up names in the working directory.
        options = {"cwd": cluster.mounts[0], "pass_fds": [descriptor], "stdin": PIPE, "stdout": PIPE}
        process = cluster.spawn(sys.executable, "-I", "-u", "-c", program, descriptor, **options)
        process.stdout.readline()
        start_blocking_call(os.write, descriptor, bytes(250 * MIB))
        time.sleep(1)
        os.write(process.stdin.fileno(), b"\n")
        assert call_within(CALL_TIMEOUT, process.stdout.readline) == b"done\n"


def test_chmod_ends_behind_synchronous_writes_that_cannot_be_restarted(cluster):
    assert get_errno_behind_synchronous_writes(cluster, "chmod", os.O_DIRECT) in (0, errno.EAGAIN)


@pytest.mark.parametrize(("writer_count", "is_shared"), [(100, False), (300, True)])
def test_chmod_ends_behind_synchronous_writes_to_dirty_mapped_pages(cluster, writer_count, is_shared):
    program = """
import mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
while not time.sleep(0.002):
    mapping[int(sys.argv[2])] ^= 1
"""
    path = cluster.mounts[0] / "file"
    offsets = range(0, 128 * KIB, 16 * KIB)
    write_file(path, FILE_SIZE)
    for offset, distance in itertools.product(offsets, (0, 16000)):
        cluster.spawn("prlimit", "--core=0", sys.executable, "-c", program, path, offset + distance)
    with time_calls(cluster) as calls:
        descriptors = [calls.open_file(path, os.O_RDWR | os.O_SYNC) for _ in range(writer_count)]
        if is_shared:
            calls.open_file(cluster.mounts[1] / "file", os.O_RDWR)
        with throttle_process(cluster.get_process("meta-0").pid, 0.4, 0.004):
            for descriptor, offset in zip(descriptors, itertools.cycle(offsets)):
                start_call(repeat_call, os.pwrite, descriptor, bytes(12 * KIB), offset + 2 * KIB)
            time.sleep(1)
            calls.start_call(WAITERS["chmod"], path)
            assert calls.wait_for_errnos()[0] in (0, errno.EAGAIN)


@pytest.mark.parametrize("record_size", [16, 5000], ids=["one_request", "split_at_pages"])
@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["write", "append"])
def test_writes_that_let_a_waiter_pass_are_stored_once(stopped_cluster, flags, record_size):
    stopped_cluster.start_all()
    path = stopped_cluster.mounts[0] / "file"
    is_done = threading.Event()

    def write_records(index):
        """Without O_APPEND, each thread has a region of its own."""
        records = []
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_SYNC | flags), "wb", buffering=0) as file:
            file.seek(index * MIB + 100)
            barrier.wait()
            while not is_done.wait(0.01):
                records.append((b"%d-%d\n" % (index, len(records))).rjust(record_size))
                assert file.write(records[-1]) == len(records[-1])
        return records

    barrier = threading.Barrier(151)
    with path.open("wb") as file:
        writers = [start_call(write_records, index) for index in range(150)]
        barrier.wait()
        with throttle_process(stopped_cluster.get_process("meta-0").pid, 0.4, 0.002):
            time.sleep(1)
            try:
                assert call_within(CALL_TIMEOUT, get_errno, os.fchmod, file.fileno(), 0o600) in (0, errno.EAGAIN)
            finally:
                is_done.set()
        expected = sorted(record for writer in writers for record in writer.result(timeout=60))
    content = (stopped_cluster.mounts[1] / "file").read_bytes()
    assert sorted(content.replace(b"\0", b"").splitlines(keepends=True)) == expected


@pytest.mark.parametrize("callers", ["traceable", "untraceable"])
def test_unlinks_end_behind_seeks_that_wait_for_another_mount(stopped_cluster, callers):
    """lseek reads the size with the file locked, and the other mount cannot commit its buffered writes."""
    cluster = stopped_cluster
    cluster.denies_tracing = callers == "untraceable"
    cluster.start_all()
    names = [f"file-{index}" for index in range(6)]
    data_nodes = cluster.list_processes("data")
    with time_calls(cluster) as calls:
        for name in names:
            (cluster.mounts[1] / name).touch()
        readers = [calls.open_file(cluster.mounts[0] / name, os.O_RDONLY) for name in names * THREAD_COUNT]
        for descriptor in readers:
            os.fstat(descriptor)
        writers = [calls.open_file(cluster.mounts[1] / name, os.O_WRONLY) for name in names]
        with cluster.pause(*data_nodes):
            for descriptor in writers:
                start_call(get_errno, os.write, descriptor, bytes(FILE_SIZE))
            time.sleep(1)
            for descriptor in readers:
                start_call(repeat_call, os.lseek, descriptor, 0, os.SEEK_END)
            time.sleep(1)
            for name in names:
                calls.start_call(os.unlink, cluster.mounts[0] / name)
            calls.start_calls_on_other_names(cluster.mounts[0])
            assert set(calls.wait_for_errnos()) <= {0, errno.ENOENT, errno.EAGAIN, errno.ETIMEDOUT}


@contextlib.contextmanager
def start_with_slow_uploads(cluster):
    create_network_namespace(cluster)
    cluster.start_all()
    with slow_down_packets(cluster, f"tcp dport {get_port(cluster.get_process('data-0'))}", bits_per_second=40e6):
        yield


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["write", "append"])
def test_rename_leaves_large_writes_whole(stopped_cluster, flags):
    blocks = [bytes([rank]) * (16 * MIB) for rank in range(1, 7)]
    with start_with_slow_uploads(stopped_cluster):
        path, new_path = (stopped_cluster.mounts[0] / name for name in ("output.tmp", "output"))
        descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY | flags) for _ in blocks]
        writes = [
            start_call(os.pwrite, descriptor, block, rank * len(block))
            for rank, (descriptor, block) in enumerate(zip(descriptors, blocks, strict=True))
        ]
        time.sleep(1)
        call_within(CALL_TIMEOUT, os.rename, path, new_path)
        assert not all(write.done() for write in writes), "the rename has waited for the writers"
        assert [write.result() for write in writes] == [len(block) for block in blocks]
        assert os.fstat(descriptors[0]).st_ino == new_path.stat().st_ino
        for descriptor in descriptors:
            os.close(descriptor)
    with (stopped_cluster.mounts[1] / "output").open("rb") as file:
        stored = sorted(file.read(len(block)) for block in blocks)
    assert [block == expected for block, expected in zip(stored, blocks, strict=True)] == [True] * len(blocks)


@pytest.mark.parametrize(
    ("callers", "waiter"),
    [
        ("traceable", "link"),
        ("traceable", "futimens"),
        ("untraceable", "link"),
        pytest.param("untraceable", "futimens", marks=UNTRACEABLE_DESCRIPTOR_CALL),
    ],
)
def test_write_that_yields_the_lock_stores_exactly_its_count(stopped_cluster, callers, waiter):
    """The write alone would take over 35 s. The first mount reads its own page cache."""
    stopped_cluster.denies_tracing = callers == "untraceable"
    content = make_content(0, MIB) * 200
    with start_with_slow_uploads(stopped_cluster):
        path = stopped_cluster.mounts[0] / "file"
        with path.open("w+b", buffering=0) as file:
            write = start_call(file.write, content)
            time.sleep(1)
            arguments = (WAITERS["link"], path) if waiter == "link" else (os.utime, file.fileno())
            assert call_within(CALL_TIMEOUT, get_errno, *arguments) == 0
            count = write.result()
    assert 0 < count < len(content)
    for mount in stopped_cluster.mounts:
        assert_same_bytes((mount / "file").read_bytes(), content[:count])


def test_chmod_of_a_cached_name_ends_behind_a_large_write(stopped_cluster):
    """The name is cached just before the write, so the chmod sends no lookup."""
    cluster = stopped_cluster
    program = "import os, sys; print(); input(); os.chmod(sys.argv[1], 0o640)"
    with start_with_slow_uploads(cluster), time_calls(cluster) as calls, mount_with_cached_names(cluster) as mount:
        path = mount / "file"
        process = cluster.spawn(sys.executable, "-u", "-c", program, path, stdin=PIPE, stdout=PIPE)
        process.stdout.readline()
        (cluster.mounts[1] / "file").touch()
        descriptor = calls.open_file(path, os.O_WRONLY)
        start_blocking_call(os.write, descriptor, bytes(250 * MIB))
        calls.start_call(process.communicate, b"\n")
        calls.wait_for_errnos()


def test_waiter_is_found_while_proc_blocks_for_another_process(stopped_cluster):
    """Reads of /proc/PID/stat wait for an execve, which here closes a file of a paused mount."""
    cluster = stopped_cluster
    program = "import os, sys; os.open(sys.argv[1], os.O_CREAT); os.write(1, b'x'); input(); os.execlp('true', 'true')"
    with start_with_slow_uploads(cluster):
        process = cluster.spawn(sys.executable, "-c", program, cluster.mounts[1] / "other", stdin=PIPE, stdout=PIPE)
        process.stdout.read(1)
        with cluster.pause(cluster.get_process("mount-1")), (cluster.mounts[0] / "file").open("wb", 0) as file:
            os.write(process.stdin.fileno(), b"\n")
            with open(file.name, "rb", 0) as reader:
                write = start_call(file.write, bytes(200 * MIB))
                time.sleep(1)
                assert call_within(CALL_TIMEOUT, reader.seek, 0, os.SEEK_END) > 0
                write.result()
        process.communicate(timeout=CALL_TIMEOUT)
