"""Calls that need less space than is free or can be released."""

import errno
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.errors import get_errno
from support.files import KIB, MIB, create_tree, write_file
from support.marks import reproduces_open_bug, requires_root
from support.recovery import run_operator_command
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=2)


def restart_on_empty_disks(cluster):
    cluster.stop_all()
    for node in cluster.list_processes():
        if node.data_dir:
            cluster.wipe(node)


def mount_tmpfs(path, size):
    path.mkdir(parents=True, mode=0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", path], check=True)


@pytest.mark.cluster_options(fast_tier_capacity="100MiB", **SINGLE_NODE_OPTIONS)
@reproduces_open_bug("posix_fallocate gives ENOSPC for a range that the file already has")
def test_fallocate_of_an_allocated_range_needs_no_space(cluster):
    write_file(path := cluster.mounts[0] / "output", 60 * MIB)
    wait_until(lambda: shutil.disk_usage(path).free <= 40 * MIB, "the new free space")
    with open(path, "r+b") as file:
        assert [get_errno(os.posix_fallocate, file.fileno(), 0, size * MIB) for size in (60, 61)] == [0, 0]


@requires_root
@reproduces_open_bug("on full metadata disks, a direct read gets the ENOSPC of another descriptor's buffered append")
def test_read_succeeds_beside_a_refused_append(cluster, disk_faults):
    write_file(path := cluster.mounts[0] / "log", 100 * KIB)
    writer, reader = os.open(path, os.O_WRONLY | os.O_APPEND), os.open(path, os.O_RDONLY | os.O_DIRECT)
    with disk_faults.inject("available", MIB, *cluster.list_processes("meta")):
        wait_until(lambda: get_errno(os.mknod, path.with_name(str(time.monotonic_ns()))) == errno.ENOSPC, "full disks")
        os.write(writer, b"line\n")
        read_errno = get_errno(os.pread, reader, 200 * KIB, 0)
    for descriptor in (reader, writer):
        get_errno(os.close, descriptor)
    assert read_errno == 0


@requires_root
@pytest.mark.cluster_options(data_disks=1)
@reproduces_open_bug("an added data node raises the capacity before any chunk has moved, so writes give ENOSPC")
def test_writes_succeed_after_a_data_node_is_added(cluster):
    restart_on_empty_disks(cluster)
    for node in cluster.list_processes("data"):
        mount_tmpfs(Path(node.data_dir) / "disk0", 256 * MIB)
    cluster.start_all()
    mount = cluster.mounts[0]
    create_tree([mount], "old", 44, 4 * MIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    run_operator_command(cluster, "maintenance", "set", "--rebuild-bandwidth", "256KiB")

    mount_tmpfs(cluster.directory / "data/data-3", 256 * MIB)
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data")
    time.sleep(8)  # The shards learn the new capacity.

    for index in range(30):
        assert get_errno(write_file, mount / f"new-{index}", 4 * MIB) == 0, cluster.get_status()["fast_tier"]
        time.sleep(0.5)


@pytest.mark.cluster_options(data_nodes=10)
@reproduces_open_bug("with racks of 3, 3, 3 and 1 equal nodes, the last node gets 1.3 to 1.4 times its share")
def test_equal_nodes_in_unequal_domains_get_equal_shares(cluster):
    restart_on_empty_disks(cluster)
    path = cluster.directory / "firn.toml"
    path.write_text(
        re.sub(r'name = "data-(\d)"\n', lambda m: f'{m[0]}domain = "rack-{int(m[1]) // 3}"\n', path.read_text())
    )
    cluster.start_all()
    time.sleep(10)  # The first placement follows the nodes' reports of their capacity.

    create_tree(cluster.mounts, "files", 4000, 9000)
    cluster.assert_fsck_passes()

    counts = [node["chunk_count"] for node in cluster.get_status()["nodes"] if node["role"] == "data"]
    assert max(counts) <= 1.2 * sum(counts) / len(counts), counts
