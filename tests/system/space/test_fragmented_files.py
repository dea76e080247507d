"""Files with many extents do not stall their shard, and overwritten bytes do not stay on the data nodes."""

import contextlib
import os
import subprocess
import threading
import time

import pytest

from support.cluster import COLLECTION_TIMEOUT
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.waiting import start_call, wait_until

pytestmark = pytest.mark.cluster_options(shards=1, movers=1)

# The bound of a call on names without a fault.
CALL_TIMEOUT = 10
REPLICA_COUNT = 3
FIELD = b"12345678"


@contextlib.contextmanager
def check_shard_answers(mount):
    """Fails the test if a call on names fails or is late during the with block."""
    is_done = threading.Event()

    def probe_shard():
        while not is_done.wait(0.1):
            start_time = time.monotonic()
            os.statvfs(mount)
            assert not (mount / f"absent-{start_time}").exists()
            assert time.monotonic() - start_time < CALL_TIMEOUT

    probe = start_call(probe_shard)
    try:
        yield
    finally:
        is_done.set()
    probe.result(3 * CALL_TIMEOUT)


def write_fields(path, count, stride):
    """Replaces the content of `path` by `count` extents, and returns it."""
    with path.open("wb", buffering=0) as file:
        for index in range(count):
            os.pwrite(file.fileno(), FIELD, index * stride)
    return (FIELD.ljust(stride, b"\0") * count)[: (count - 1) * stride + len(FIELD)]


def get_stored_bytes(cluster):
    return cluster.get_status()["data"]["bytes_used"] // REPLICA_COUNT


def wait_for_stored_bytes(cluster, limit):
    wait_until(lambda: get_stored_bytes(cluster) <= limit, f"at most {limit} stored bytes", COLLECTION_TIMEOUT, 0.5)


def test_header_updates_after_a_compaction(cluster):
    path, other_path = (mount / "table" for mount in cluster.mounts)
    with path.open("wb", buffering=0) as file:
        file.write(bytes(32 * KIB))
        for _ in range(2000):
            file.write(b"r" * 100)
            os.pwrite(file.fileno(), FIELD, 8 * KIB)
            os.fsync(file.fileno())
        time.sleep(3)  # The compaction starts after 1 s.
        with check_shard_answers(cluster.mounts[1]):
            for count in range(30_000):
                os.pwrite(file.fileno(), count.to_bytes(8), 8 * KIB)
            os.fsync(file.fileno())
    header = (bytes(8 * KIB) + count.to_bytes(8)).ljust(32 * KIB, b"\0")
    assert_same_bytes(other_path.read_bytes(), header + b"r" * 200_000)


def test_rewrite_of_a_fragmented_file(cluster):
    path, other_path = (mount / "output" for mount in cluster.mounts)
    write_fields(path, 100_000, 24)
    with check_shard_answers(cluster.mounts[1]):
        content = write_fields(path, 100_000, 16)
    assert_same_bytes(other_path.read_bytes(), content)
    cluster.assert_fsck_passes()


def test_large_removals_keep_the_content_and_the_block_count(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    content = bytearray(write_fields(path, 60_000, 16))
    subprocess.run(["fallocate", "--punch-hole", "--offset", "80004", "--length", "320000", path], check=True)
    content[80_004:400_004] = bytes(320_000)
    os.truncate(path, 560_004)
    assert_same_bytes(other_path.read_bytes(), content[:560_004])
    block_count = -(-(15_000 * len(FIELD) + 4) // 512)
    wait_until(lambda: other_path.stat().st_blocks == block_count, f"{block_count} blocks")
    cluster.assert_fsck_passes()


def test_next_leader_finishes_the_removal_of_a_fragmented_file(cluster):
    path = cluster.mounts[0] / "file"
    write_fields(path, 150_000, 16)
    leader = cluster.find_leader()
    with check_shard_answers(cluster.mounts[1]):
        os.truncate(path, 0)
        path.unlink()
    cluster.kill(leader)
    cluster.start(leader)
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()


@requires_root
def test_fragmented_file_is_archived_and_restored(stopped_cluster):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all(data_nodes=1)
    path, other_path = (mount / "records" for mount in cluster.mounts)
    content = write_fields(path, 100_000, 16)
    block_count = path.stat().st_blocks
    with check_shard_answers(cluster.mounts[1]):
        # One request for each extent would not end within a mover's read timeout.
        with slow_down_packets(cluster, f"tcp dport {get_port(cluster.get_process('data-0'))}", delay=0.02):
            cluster.archive_and_release(path, timeout=90)
        wait_for_stored_bytes(cluster, 0)
        assert_same_bytes(other_path.read_bytes(), content)
    assert other_path.stat().st_blocks == block_count
    cluster.assert_fsck_passes()


def test_overwritten_state_is_freed_while_the_writer_continues(cluster):
    path, other_path = (mount / "restart" for mount in cluster.mounts)
    records = b""
    with path.open("wb", buffering=0) as file:

        def write_step(state):
            nonlocal records
            record = make_content(len(records), 100)
            os.pwrite(file.fileno(), state, 0)
            os.pwrite(file.fileno(), record, MIB + len(records))
            os.fsync(file.fileno())
            records += record + bytes(100)  # The gap keeps the records from being compacted as fragments.

        for step in range(40):
            write_step(state := make_content(step, MIB))

        def is_space_returned():
            write_step(state[:100])
            return get_stored_bytes(cluster) <= 4 * MIB

        wait_until(is_space_returned, "the release of overwritten chunks", COLLECTION_TIMEOUT)
    assert_same_bytes(other_path.read_bytes(), state + records[:-100])
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("operation", ["truncate", "punch"])
def test_removed_part_of_a_chunk_is_freed(cluster, operation):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    content = write_file(path, 4 * MIB)[: 100 * KIB]
    wait_until(lambda: get_stored_bytes(cluster) >= 4 * MIB, "three replicas")
    if operation == "truncate":
        os.truncate(path, len(content))
    else:
        subprocess.run(["fallocate", "--punch-hole", "--offset", "100KiB", "--length", "4MiB", path], check=True)
        content = content.ljust(4 * MIB, b"\0")
    wait_for_stored_bytes(cluster, 200 * KIB)
    assert_same_bytes(other_path.read_bytes(), content)


def test_removed_part_of_a_chunk_is_freed_without_its_mount(cluster):
    path = cluster.mounts[1] / "file"
    write_file(path, 4 * MIB)
    wait_until(lambda: get_stored_bytes(cluster) >= 4 * MIB, "three replicas")
    mount = cluster.get_process("mount-1")
    os.truncate(path, 100 * KIB)
    cluster.kill(mount)
    wait_for_stored_bytes(cluster, 200 * KIB)
