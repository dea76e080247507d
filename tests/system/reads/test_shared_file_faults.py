"""Reads and writes of a file that has other users, beside truncating opens, partitions and outages."""

import contextlib
import errno
import mmap
import os
import subprocess
import sys
import time

from support import partition
from support.files import MIB, write_file
from support.marks import requires_root
from support.waiting import start_call

WRITER_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print("open", flush=True)
sys.stdin.readline()
try:
    os.write(descriptor, b"AAAA")
    print(0, flush=True)
except OSError as error:
    print(error.errno, flush=True)
sys.stdin.read()
"""


def open_unbuffered(path, mode="r+b"):
    return path.open(mode, buffering=0)


@contextlib.contextmanager
def cut_off_connections(cluster, process):
    """As partition.cut_off, but also drops the retransmissions of the sockets that `process` closes meanwhile."""
    with contextlib.ExitStack() as stack:
        with cluster.pause(process):  # The rules would miss a connection that is opened after the listing.
            sockets = subprocess.check_output([*cluster.launcher, "ss", "-Htnp"], text=True).splitlines()
            ports = [line.split()[3].rpartition(":")[2] for line in sockets if f"pid={process.pid}," in line]
            rules = [f"meta skgid {partition.ISOLATED_GID} counter drop", f"tcp sport {{ {', '.join(ports)} }} drop"]
            stack.enter_context(partition.drop_packets(cluster, rules))
        yield


@requires_root
def test_timed_out_write_does_not_replace_later_data(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"....")
    # In another process, because each subprocess of this one would wait for the commit when it closes the descriptor.
    command = [sys.executable, "-c", WRITER_PROGRAM, paths[0]]
    first = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert first.stdout.readline() == "open\n"
    with open_unbuffered(paths[1]) as second, cut_off_connections(cluster, cluster.get_process("mount-0")):
        print(file=first.stdin, flush=True)
        assert int(first.stdout.readline()) in (0, errno.ETIMEDOUT)
        assert os.pread(second.fileno(), 4, 0) == b"...."
        second.write(b"BBBB")
        os.fsync(second)
    first.communicate(timeout=30)
    assert paths[1].read_bytes() == b"BBBB"


def test_truncating_open_does_not_fail_a_writer(directory):
    path = directory / "log"

    def truncate_repeatedly():
        for _ in range(100):
            os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))

    with open_unbuffered(path, "wb") as log:
        truncations = start_call(truncate_repeatedly)
        try:
            while not truncations.done():
                log.write(b"line\n")
                time.sleep(0.001)
            os.fsync(log)
        finally:
            truncations.result(timeout=60)


def test_read_waits_out_an_outage_of_12_seconds(cluster):
    content = write_file(cluster.mounts[1] / "file", MIB)
    with open_unbuffered(cluster.mounts[0] / "file", "rb") as file:
        with cluster.pause(*cluster.list_processes("meta")):
            time.sleep(1.5)  # The leases expire.
            result = start_call(file.read, 100)
            time.sleep(10.5)
        assert result.result(timeout=30) == content[:100]


@requires_root
def test_large_append_of_an_untraceable_caller_precedes_a_later_one(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    paths = [mount / "log" for mount in stopped_cluster.mounts]
    with open_unbuffered(paths[0], "ab") as first, open_unbuffered(paths[1], "ab") as second:
        with mmap.mmap(-1, MIB) as aligned_buffer:
            first.write(aligned_buffer)
        second.write(b"B")
    assert paths[1].read_bytes().index(b"B") == MIB


MAPPING_PROGRAM = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"AAAA"
print("dirty", flush=True)
sys.stdin.readline()
try:
    mapping.flush()
    print("flushed", flush=True)
except OSError:
    print("failed", flush=True)
sys.stdin.read()
"""


@requires_root
def test_failed_msync_does_not_replace_later_data(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"....")
    command = [sys.executable, "-c", MAPPING_PROGRAM, paths[0]]
    writer = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert writer.stdout.readline() == "dirty\n"
    with cut_off_connections(cluster, cluster.get_process("mount-0")):
        print(file=writer.stdin, flush=True)
        assert writer.stdout.readline() == "failed\n"
        with paths[1].open("r+b") as file:
            file.write(b"BBBB")
    writer.communicate(timeout=40)
    assert paths[1].read_bytes() == b"BBBB"
