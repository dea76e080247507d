"""The kernel's size and cached pages of a file that another mount changes."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from support.files import KIB, MIB, append_bytes, assert_same_bytes, write_file
from support.marks import KERNEL_VERSION, requires_root
from support.processes import throttle_process
from support.waiting import map_in_parallel, wait_until

pytestmark = pytest.mark.xdist_group("page_cache")

STRESS_SECONDS = 5
# Python's mmap module would call fstat and keep a descriptor.
MAP_FILE = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_file(flags, size, protection):
    descriptor = os.open(sys.argv[1], flags)
    address = libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    return address
"""
PRINT_MAPPING = MAP_FILE + "os.write(1, ctypes.string_at(map_file(os.O_RDONLY, 100000, mmap.PROT_READ), 100000))"
FILL_MAPPING = MAP_FILE + "ctypes.memset(map_file(os.O_RDWR, 100000, 3), int(sys.argv[2]), 100000); os._exit(0)"
CHECK_MAPPED_TAIL = """
import mmap, sys, time
end_time = time.monotonic() + float(sys.argv[2])
while time.monotonic() < end_time:
    with open(sys.argv[1], "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert 0 not in mapping[-10000:]
"""
STAT_FOREVER = "import os, sys\nwhile True: os.stat(sys.argv[1])"


def copy_in_kernel(path, method):
    copy_path = path.with_name("copy")
    # open() would call fstat.
    source = os.open(path, os.O_RDONLY)
    with copy_path.open("wb") as target:
        if method == "mmap":
            subprocess.run([sys.executable, "-c", PRINT_MAPPING, path], stdout=target, check=True)
        while method == "sendfile" and os.sendfile(target.fileno(), source, None, MIB):
            pass
        while method == "copy_file_range" and os.copy_file_range(source, target.fileno(), MIB):
            pass
    os.close(source)
    return copy_path.read_bytes()


def count_cached_pages(path):
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
        states = ctypes.create_string_buffer(len(mapping) // mmap.PAGESIZE)
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), states) == 0
    return sum(state & 1 for state in states.raw)


def run_for_stress_time(*functions):
    end_time = time.monotonic() + STRESS_SECONDS

    def repeat_function(function):
        while time.monotonic() < end_time:
            function()

    map_in_parallel(repeat_function, functions, len(functions))


@pytest.fixture
def start_stat_loops():
    """Starts processes whose replies race those of the test."""
    processes = []
    yield lambda path: processes.extend(subprocess.Popen([sys.executable, "-c", STAT_FOREVER, path]) for _ in range(2))
    for process in processes:
        process.kill()
    assert [process.wait() for process in processes] == [-signal.SIGKILL] * len(processes)


def test_pages_stay_cached_until_the_content_changes(directories):
    writer_path, path = (directory / "file" for directory in directories[:2])
    for seed in range(2):
        content = write_file(writer_path, MIB, seed)
        assert count_cached_pages(path) == 0
        assert_same_bytes(path.read_bytes(), content)
        assert count_cached_pages(path) == MIB // mmap.PAGESIZE


@pytest.mark.parametrize("method", ["sendfile", "copy_file_range", "mmap"])
def test_open_sees_growth_despite_an_idle_descriptor(directories, method):
    writer_path, path = (directory / "file" for directory in directories[:2])
    content = write_file(writer_path, 50000)
    with path.open("rb"):
        copy_in_kernel(path, "sendfile")
        append_bytes(writer_path, content)
        assert_same_bytes(copy_in_kernel(path, method), 2 * content)


@pytest.mark.parametrize("has_stat_loops", [False, True])
def test_mapping_of_a_growing_file_has_no_sigbus_and_no_zeros(directories, start_stat_loops, has_stat_loops):
    writer_path, path = (directory / "log" for directory in directories[:2])
    writer_path.write_bytes(b"x")
    if has_stat_loops:
        start_stat_loops(path)
    with subprocess.Popen([sys.executable, "-c", CHECK_MAPPED_TAIL, path, str(STRESS_SECONDS)]) as reader:
        run_for_stress_time(lambda: append_bytes(writer_path, b"x" * 5000))
    assert reader.returncode == 0


@pytest.mark.parametrize(("mode", "is_stalling"), [("rb", False), ("r+b", False), ("rb", True)])
def test_reader_gets_no_zeros_while_another_mount_truncates_and_extends(
    shared_cluster, directories, start_stat_loops, mode, is_stalling
):
    writer_path, path = (directory / "file" for directory in directories[:2])
    writer_path.write_bytes(b"x" * 100)
    start_stat_loops(path)

    zero_counts, error_numbers = [], []

    def resize_file():
        append_bytes(writer_path, b"x" * 20000)
        time.sleep(0.003 * is_stalling)
        os.truncate(writer_path, 100)
        time.sleep(0.003 * is_stalling)

    def check_content():
        try:
            zero_counts.append(os.pread(file.fileno(), MIB, 0).count(0))
        except OSError as error:
            error_numbers.append(error.errno)

    mount = shared_cluster.list_processes("mount")[1]
    stalls = throttle_process(mount.pid, stop_seconds=0.02, run_seconds=0.005)
    with path.open(mode) as file, stalls if is_stalling else contextlib.nullcontext():
        run_for_stress_time(resize_file, *[check_content] * (3 if is_stalling else 1))
    assert set(zero_counts) == {0}
    assert set(error_numbers) <= {errno.ESTALE}


@requires_root
@pytest.mark.parametrize("size", [2000, 20000])
def test_read_ends_after_a_truncation_has_failed_its_read_ahead(directories, size):
    writer_path, path = (directory / "file" for directory in directories[:2])
    content = write_file(writer_path, size)
    with path.open("rb", buffering=0) as file:
        file.read(1)
        os.truncate(writer_path, 100)
        os.fstat(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
        time.sleep(0.1)
        output = subprocess.check_output(["dd", "bs=1M", "status=none"], stdin=file, timeout=10)
    assert output == content[1:100]


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_open_descriptor_follows_a_truncate_and_rewrite(directories, mode):
    writer_path, path = (directory / "file" for directory in directories[:2])
    content = write_file(writer_path, 64 * KIB)
    with path.open(mode, buffering=0) as file:
        assert file.read() == content
        for size in (5000, 9000, 100):
            content = write_file(writer_path, size, seed=size)
            assert os.fstat(file.fileno()).st_size == size
            assert file.seek(0, os.SEEK_END) == size
            assert_same_bytes(os.pread(file.fileno(), MIB, 0), content)


@pytest.mark.skipif(KERNEL_VERSION < (6, 16), reason="munmap does not wait for the reply to a writeback")
def test_mapping_is_committed_when_its_process_exits(directories):
    writer_path, path = (directory / "file" for directory in directories[:2])
    writer_path.write_bytes(bytes(100000))
    for value in range(1, 20):
        subprocess.run([sys.executable, "-c", FILL_MAPPING, writer_path, str(value)], check=True)
        assert_same_bytes(path.read_bytes(), bytes([value]) * 100000)


def test_mapping_is_committed_soon_after_its_process_exits(directories):
    """Before Linux 6.16 the exit only starts the writeback. No call on the writer's mount follows here."""
    writer_path, path = (directory / "file" for directory in directories[:2])
    writer_path.write_bytes(bytes(100000))
    subprocess.run([sys.executable, "-c", FILL_MAPPING, writer_path, "1"], check=True)
    wait_until(lambda: path.read_bytes() == b"\1" * 100000, "the commit of the mapping", timeout=10)


def test_direct_write_is_not_undone_by_an_older_dirty_page(shared_cluster, directories):
    """Before Linux 6.6 the kernel does not write back the pages that a direct write overwrites."""
    path, other_path = (directory / "file" for directory in directories[:2])
    expected = bytearray(write_file(path, 8 * KIB))
    shared_cluster.archive_and_release(path)
    with path.open("r+b", buffering=0) as direct_file:
        assert direct_file.read() == expected
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:3] = expected[:3] = b"old"
            expected[2:5] = b"new"
            os.pwrite(direct_file.fileno(), b"new", 2)
            os.fsync(direct_file.fileno())
    assert_same_bytes(other_path.read_bytes(), expected)
