"""Data disks that are read-only, hang or lack inodes, and the drain of dead nodes."""

import os
import subprocess
import time

import pytest

from support.archive_nodes import run_node_command
from support.commands import assert_readable, get_node_status
from support.files import KIB, MIB, assert_tree_content, create_tree, make_content
from support.frozen_disks import freeze_disk, move_to_ext4, requires_ext4
from support.marks import reproduces_open_bug, requires_root
from support.recovery import run_operator_command
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2)]


def replace_disk_by_two(cluster):
    """Gives data-0 two disks on tmpfs, and returns the path of the first."""
    disks = [cluster.scratch_directory / name for name in ("first", "second")]
    for disk in disks:
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,nr_inodes=1000", "disk", disk], check=True)
        run_operator_command(cluster, "disk", "add", "data-0", disk)
    run_operator_command(cluster, "disk", "drain", "--wait", "data-0", "disk0")
    return disks[0]


@pytest.mark.cluster_options(data_disks=1)
@reproduces_open_bug("a data node cannot read a disk that is mounted read-only, and reports its chunks as lost")
def test_only_copies_are_read_from_a_read_only_disk(cluster):
    disk = replace_disk_by_two(cluster)
    nodes = cluster.list_processes("data")
    cluster.kill(nodes[2])
    paths = create_tree(cluster.mounts[:1], "files", 20, 2 * MIB)
    cluster.kill(*nodes[:2])
    cluster.wipe(nodes[1])

    subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
    cluster.start_all()

    for path in paths:
        assert_readable(cluster, cluster.mounts[1] / path, make_content(path, 2 * MIB), 60)
    assert get_node_status(cluster, "data-0")["lost_chunks"] == 0


@pytest.mark.cluster_options(data_disks=1)
@reproduces_open_bug("a disk without free inodes is chosen again and again, so chunks lack a replica", is_slow=True)
def test_chunks_are_replicated_beside_a_disk_without_inodes(cluster):
    disk = replace_disk_by_two(cluster)
    for index in range(os.statvfs(disk).f_ffree):
        os.mknod(disk / f"filler-{index}")
    create_tree(cluster.mounts, "before", 10, 300 * KIB)

    cluster.kill(node := cluster.get_process("data-0"))
    create_tree(cluster.mounts, "during", 1, 300 * KIB)
    cluster.start(node)

    cluster.assert_fsck_passes()


@requires_ext4
@pytest.mark.cluster_options(data_nodes=4, replacement_delay="10s")
@reproduces_open_bug("a data node whose only disk hangs is never failed or replaced", is_slow=True)
def test_node_with_a_hung_data_directory_is_replaced(cluster):
    def has_all_chunks(node):
        return get_node_status(cluster, node.name)["chunk_count"] >= file_count

    # Equal disks get equal shares of the chunks.
    node, *other_nodes = [move_to_ext4(cluster, node) for node in cluster.list_processes("data")]
    file_count = 40
    # The mounts avoid a node for a moment after its restart.
    time.sleep(5)

    with freeze_disk(node):
        create_tree(cluster.mounts, "files", file_count, 4 * MIB)

        wait_until(lambda: all(map(has_all_chunks, other_nodes)), "three copies of each chunk", 70, 1)


@pytest.mark.cluster_options(data_nodes=5)
@reproduces_open_bug("a chunk whose copies were on dead nodes never counts as lost, so their drain hangs", is_slow=True)
def test_drain_of_dead_nodes_with_the_only_copies_ends(cluster):
    nodes = cluster.list_processes("data")
    cluster.kill(nodes[0])
    paths = create_tree(cluster.mounts, "files", 100, 100 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
    cluster.kill(nodes[1], nodes[2])
    cluster.start(nodes[0])

    run_node_command(cluster, "drain", "data-1")
    config = cluster.directory / "firn.toml"
    drain = cluster.spawn(cluster.binary_directory / "firn", "node", "drain", "--wait", "--config", config, "data-2")

    wait_until(lambda: drain.poll() is not None, "the end of the drain", 90)
    # The status 1 reports files without an intact copy.
    if drain.returncode != 1:
        assert_tree_content(cluster.mounts[1], paths, 100 * KIB)
