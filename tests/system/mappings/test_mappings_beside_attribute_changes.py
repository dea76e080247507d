"""Shared mappings of a file whose size or mtime is changed. Each runs in a subprocess, which SIGBUS may kill."""

import os
import subprocess
import sys
import time

import pytest

from support.marks import requires_root
from support.waiting import start_call

pytestmark = pytest.mark.cluster_options(shards=1, mounts=3)

STORE_AFTER_TRUNCATION = """
import mmap, os, sys
for index in range(20):
    paths = [f"{mount}/file-{index}" for mount in sys.argv[1:]]
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]
    os.pwrite(descriptors[0], b"." * 20127, 0)
    mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
    for flag, length in ((os.O_TRUNC, 20127), (os.O_APPEND, 10)):
        writer = os.open(paths[2], os.O_WRONLY | flag)
        os.write(writer, b"a" * length)
        os.close(writer)
    mappings[2].flush()
    os.ftruncate(descriptors[0], 19419)
    mappings[2][18886] = 1
"""
# A failing sequence of a random test: mount, call, offset and length. Two shorter ones did not fail.
RECORDED_CALLS = """
2,truncate,15016,0 2,load,14213,10 1,store,8086,6000 1,store,7720,10 0,pread,14455,10 1,store,5422,5000
1,pwrite,12772,5000 1,msync,0,0 2,load,3147,6000 2,pwrite,6878,6000 1,store,12077,10 2,stat,11198,1 1,store,11690,6000
1,load,13734,4038 1,msync,0,0 0,store,15786,10 0,pwrite,17275,6000 1,pread,21806,1 0,msync,0,0 1,load,11848,6000
0,append,23275,10 2,truncate,26339,0 2,pwrite,25445,6000 2,store,17656,1 1,load,22189,6000 1,store,30485,960
1,pread,31355,10 1,msync,0,0 2,truncate,25125,0 2,msync,0,0 1,pread,12727,6000 2,truncate,19493,0 2,append,19493,5000
0,pwrite,7585,6000 2,load,21853,1 0,pread,15643,10 1,store,3467,5000 0,append,24493,5000 2,pread,10944,6000
1,load,27883,1
"""
REPLAY_CALLS = """
import ctypes, mmap, os, sys, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.fallocate.argtypes = [ctypes.c_int] * 2 + [ctypes.c_long] * 2
MAPPING_SIZE, MS_SYNC, PUNCH_HOLE_MODE = 1 << 20, 4, 3
sink = os.memfd_create("sink")
deadline = time.monotonic() + 12
for round_index in range(100):
    if time.monotonic() > deadline:
        break
    descriptors = [os.open(f"{mount}/{round_index}", os.O_RDWR | os.O_CREAT) for mount in sys.argv[2:]]
    os.pwrite(descriptors[0], b"." * 12000, 0)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    addresses = [libc.mmap(None, MAPPING_SIZE, protection, mmap.MAP_SHARED, each, 0) for each in descriptors]
    for call in sys.argv[1].split():
        index, name, offset, length = (int(field) if field.isdigit() else field for field in call.split(","))
        descriptor, address, data = descriptors[index], addresses[index], os.urandom(1) * length
        match name:
            case "store": ctypes.memmove(address + offset, data, length)
            case "load": ctypes.string_at(address + offset, length)
            case "msync": libc.msync(address, MAPPING_SIZE, MS_SYNC)
            case "pwrite": os.pwrite(descriptor, data, offset)
            case "append": os.pwritev(descriptor, [data], 0, os.RWF_APPEND)
            case "pread": os.pread(descriptor, length, offset)
            case "truncate": os.ftruncate(descriptor, offset)
            case "punch": libc.fallocate(descriptor, PUNCH_HOLE_MODE, offset, length)
            case "stat": os.fstat(descriptor)
            case "sendfile": assert os.sendfile(sink, descriptor, offset, length) == length
"""
STORE_AND_SYNC_LATER = """
import mmap, os, sys
page_count, stride = 4000, 8192
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, page_count * stride)
mapping = mmap.mmap(descriptor, 0)
mapping[::stride] = b"a" * page_count
print(flush=True)
input()
mapping.flush()
"""


def run_program(program, *arguments):
    subprocess.run([sys.executable, "-c", program, *arguments], check=True, timeout=30)


@requires_root
def test_untraceable_store_follows_a_truncation_of_a_rewritten_file(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    run_program(STORE_AFTER_TRUNCATION, *stopped_cluster.mounts)


def test_extension_is_visible_after_a_store_to_a_truncated_file(cluster):
    run_program(REPLAY_CALLS, RECORDED_CALLS, *cluster.mounts)


def test_mtime_survives_a_slow_writeback_of_earlier_stores(cluster):
    path = cluster.mounts[0] / "file"
    mapper = cluster.spawn(
        sys.executable, "-c", STORE_AND_SYNC_LATER, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert mapper.stdout.readline() == b"\n"
    with cluster.pause(*cluster.list_processes("data")):
        change = start_call(os.utime, path, (5, 5))
        time.sleep(3)
    change.result(30)
    mapper.communicate(b"\n", timeout=30)
    assert (cluster.mounts[1] / "file").stat().st_mtime == 5
