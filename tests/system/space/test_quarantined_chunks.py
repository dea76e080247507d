"""Chunks that no file needs must not keep their space for purge_delay after a crash or an absence."""

import os
import time

import pytest

from support.commands import get_node_status, read_json_lines
from support.errors import get_errno
from support.files import MIB, assert_same_bytes, write_file
from support.marks import reproduces_open_bug, requires_root
from support.small_disks import move_to_small_disks
from support.waiting import map_in_parallel, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, purge_delay="7d")]


@pytest.fixture(autouse=True)
def _use_small_disks(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 256 * MIB)


@pytest.mark.cluster_options(archive_bandwidth="16MiB")
@reproduces_open_bug("after a crash of all servers in a restore, its chunks stay in quarantine: ENOSPC", is_slow=True)
def test_restore_succeeds_after_a_crash_of_all_servers(cluster):
    def get_stored_bytes():
        disks = read_json_lines(cluster, "disk", "list", "--config", cluster.directory / "firn.toml")
        return min(disk["bytes_used"] for disk in disks)

    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file("file", 144 * MIB)
    servers = [process for process in cluster.list_processes() if process.role != "mount"]
    wait_until(lambda: get_stored_bytes() < MIB, "the removal of the released chunks", 60)
    cluster.run_firn("hsm", "restore", path)
    wait_until(lambda: get_stored_bytes() >= 112 * MIB, "most of the restore", 60, 0.05)

    cluster.kill(*reversed(servers))
    cluster.start_all()

    # The chunks of a failed attempt are deleted after 15 s.
    wait_until(lambda: get_errno(path.read_bytes) == 0, "a read without ENOSPC", 45, 20)
    assert_same_bytes(path.read_bytes(), content)


@pytest.mark.timeout(600)
@reproduces_open_bug("a node that missed 100,000 chunk events keeps deleted data and cannot repair", is_slow=True)
def test_returning_node_has_space_for_its_repairs(cluster):
    def overwrite_repeatedly(index):
        descriptor = os.open(cluster.mounts[0] / f"state{index}", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        for _ in range(1625):
            os.pwrite(descriptor, bytes(64), 65536)
        os.close(descriptor)
        os.unlink(cluster.mounts[0] / f"state{index}")

    def is_repaired():
        data = cluster.get_status()["data"]
        return data["pending_repairs"] == 0 and not data["is_reconciling"]

    paths = [cluster.mounts[0] / str(index) for index in range(44)]
    for path in paths:
        write_file(path, 4 * MIB)
    wait_until(is_repaired, "three copies of each chunk")
    cluster.kill(node := cluster.get_process("data-0"))
    for path in paths:
        path.unlink()
    map_in_parallel(overwrite_repeatedly, range(32))
    wait_until(lambda: get_node_status(cluster, "data-1")["chunk_count"] == 0, "the removal of all chunks", 60)
    # Lets the shards learn of the free space.
    time.sleep(5)
    for path in paths:
        write_file(path, 4 * MIB)

    cluster.start(node)

    cluster.assert_fsck_passes()
