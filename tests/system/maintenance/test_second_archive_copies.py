"""`safe-to-stop` in a cluster that began with one archive node (docs/operators/maintenance.md)."""

import time

import pytest

from maintenance.test_membership import CHANGE_TIMEOUT, is_safe_to_stop, retire_node
from support.archive_nodes import add_archive_node, run_node_command
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import wait_until

# An archive node compares its inventory at its start, and 10 s and 30 s later.
SECOND_COMPARISON_DELAY = 12

pytestmark = pytest.mark.cluster_options(shards=1, movers=1, mounts=1, archive_nodes=1)


def wait_until_safe_to_stop(cluster, name):
    wait_until(lambda: is_safe_to_stop(cluster, name), f"safe-to-stop of {name}", CHANGE_TIMEOUT)


def list_copy_holders(cluster):
    return sorted({volume["node"] for volume in cluster.list_volumes() if volume["copies"]})


@pytest.mark.parametrize("waits_for_second_copy", [True, False])
def test_disk_can_be_replaced_after_the_drain_of_the_first_archive_node(cluster, waits_for_second_copy):
    content = cluster.create_released_file("file", 100 * KIB)
    # The pause stands for the duration of a large transfer.
    with cluster.pause(cluster.get_process("archive-0")):
        add_archive_node(cluster)
        add_archive_node(cluster)
        if not waits_for_second_copy:
            run_node_command(cluster, "drain", "archive-0")
        time.sleep(SECOND_COMPARISON_DELAY)
    if waits_for_second_copy:
        wait_until(lambda: len(list_copy_holders(cluster)) > 1, "the second copy", CHANGE_TIMEOUT)
        wait_until_safe_to_stop(cluster, "archive-0")
    retire_node(cluster, "archive-0")

    node = cluster.get_process(list_copy_holders(cluster)[0])
    wait_until_safe_to_stop(cluster, node.name)
    cluster.assert_fsck_passes()
    cluster.kill(node)
    cluster.wipe(node)
    cluster.start(node)

    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)


@pytest.mark.cluster_options(archive_bandwidth="1MiB")
@pytest.mark.parametrize("is_running", [False, True])
def test_first_archive_node_is_not_safe_to_stop_with_the_only_copy_of_a_late_archive(cluster, is_running):
    path = cluster.mounts[0] / "file"
    write_file(path, 3 * MIB)
    cluster.run_firn("hsm", "archive", path)
    wait_until(lambda: cluster.get_state(path)["status"] == ("running" if is_running else "none"), "the archive")
    add_archive_node(cluster)
    cluster.run_firn("hsm", "archive", "--wait", path)

    wait_until(lambda: "unused" not in run_node_command(cluster, "list").stdout, "the use of the added node")
    wait_until_safe_to_stop(cluster, "archive-0")

    assert list_copy_holders(cluster) == ["archive-0", "archive-1"]


@requires_root
@pytest.mark.cluster_options(archive_nodes=3)
def test_drain_gives_an_only_imported_copy_two_holders(cluster):
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": b"content"}, node_indexes=(0,))))
    retire_node(cluster, "archive-0")
    assert list_copy_holders(cluster) == ["archive-1", "archive-2"]

    node = cluster.get_process("archive-1")
    wait_until_safe_to_stop(cluster, node.name)
    cluster.kill(node)

    assert (cluster.mounts[0] / "file").read_bytes() == b"content"
