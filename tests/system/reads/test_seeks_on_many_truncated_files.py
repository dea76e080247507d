"""Concurrent lseek(2) calls on more truncated files than the mount has worker threads."""

import subprocess
import sys

import pytest

from support.marks import requires_root

SEEK_IN_THREADS = """
import concurrent.futures, os, pathlib, sys, threading
file_count = int(sys.argv[3])
def open_and_rewrite(index):
    remote_path = pathlib.Path(sys.argv[1], str(index))
    remote_path.write_bytes(b"a" * 5000)
    descriptor = os.open(pathlib.Path(sys.argv[2], str(index)), os.O_RDONLY)
    os.read(descriptor, 5000)
    remote_path.write_bytes(b"b" * 100)
    return descriptor
descriptors = list(concurrent.futures.ThreadPoolExecutor(16).map(open_and_rewrite, range(file_count)))
barrier = threading.Barrier(file_count, action=lambda: print(flush=True))
def seek_to_end(descriptor):
    barrier.wait()
    return os.lseek(descriptor, 0, os.SEEK_END)
assert set(concurrent.futures.ThreadPoolExecutor(file_count).map(seek_to_end, descriptors)) == {100}
"""


@pytest.mark.load
@requires_root
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
def test_concurrent_seeks_follow_truncations(cluster):
    program = cluster.spawn(sys.executable, "-c", SEEK_IN_THREADS, *cluster.mounts, 600, stdout=subprocess.PIPE)
    assert program.stdout.readline() == b"\n"
    try:
        assert program.wait(timeout=30) == 0
    finally:
        if program.poll() is None:
            # Only the end of the mount ends the calls.
            cluster.kill(cluster.get_process("mount-1"))
