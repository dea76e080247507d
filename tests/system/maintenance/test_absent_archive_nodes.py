"""Archive nodes that are stopped or paused after they were drained or replaced."""

import functools
import time

import pytest

from maintenance.test_membership import is_safe_to_stop, retire_node, wait_for_nodes
from support.archive_nodes import run_node_command
from support.files import KIB
from support.recovery import POSITION_DELAY, accept_metadata_disks, save_metadata_disks
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=1, movers=1, mounts=1, archive_nodes=3)


def test_volume_commands_need_no_drained_node(cluster):
    cluster.create_released_file("file", 100 * KIB)
    run_node_command(cluster, "drain", "archive-0", "--wait")
    cluster.kill(cluster.get_process("archive-0"))

    assert {volume["node"] for volume in cluster.list_volumes()} == {"archive-1", "archive-2"}
    result = cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], 1, check=False, timeout=60)
    assert (result.returncode, result.stderr) == (1, "firn: no archive node has volume 1\n")


@pytest.mark.timeout(300)
@pytest.mark.cluster_options(replacement_delay="6s", purge_delay="1s")
@pytest.mark.parametrize("is_drained", [False, True], ids=["replaced", "drained"])
def test_returning_node_collects_the_copies_purged_without_it(cluster, is_drained):
    cluster.create_released_file("file", 100 * KIB)
    name = cluster.list_volumes()[0]["node"]
    if is_drained:
        run_node_command(cluster, "drain", name, "--wait")
    time.sleep(72)  # A node compares inventories 10, 30, 70 and 150 s after its start.
    with cluster.pause(cluster.get_process(name)):
        # An open connection would buffer the purge for the paused node, and a cold start would cause a comparison.
        for server in cluster.list_processes("meta"):
            wait_until(functools.partial(is_safe_to_stop, cluster, server.name), f"a safe stop of {server.name}", 90)
            cluster.kill(server)
            cluster.start(server)
        wait_for_nodes(cluster, lambda nodes: is_drained or nodes[name]["state"] == "unused", "the replacement")
        (cluster.mounts[0] / "file").unlink()
        wait_until(lambda: cluster.get_status()["archive"]["objects"] == 0, "the purge")

    wait_until(lambda: cluster.run_firn("fsck", cluster.mounts[0], check=False).returncode == 0, "a clean fsck", 15)


@pytest.mark.cluster_options(purge_delay="1s")
def test_fsck_passes_after_the_deletion_of_a_lost_file_that_names_a_removed_node(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 100 * KIB)
    name = cluster.list_volumes()[0]["node"]
    old_disks = save_metadata_disks(cluster, "old")
    path.unlink()
    cluster.wait_until_empty()
    retire_node(cluster, name)
    time.sleep(POSITION_DELAY)
    cluster.restart_all(purge_delay="1h")
    assert accept_metadata_disks(cluster, old_disks).split()[:2] == ["lost", "/file"]
    assert "which does not exist; path: /file" in cluster.run_firn("fsck", cluster.mounts[0], check=False).stdout

    path.unlink()

    cluster.assert_fsck_passes()
