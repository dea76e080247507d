"""Writes and restores while two of five data nodes are down."""

import contextlib

import pytest

from support.campaign import run_checked_load
from support.files import KIB, MIB, assert_same_bytes, assert_tree_content, create_tree, write_file

pytestmark = pytest.mark.cluster_options(data_nodes=5, shards=2)


@contextlib.contextmanager
def keep_killed(cluster, *nodes):
    cluster.kill(*nodes)
    yield
    for node in nodes:
        cluster.start(node)


@pytest.mark.load
@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_paused", [False, True], ids=["killed", "paused"])
def test_writes_and_restores_use_the_remaining_nodes(cluster, is_paused):
    restored_content = cluster.create_released_file("restored", 48 * MIB)
    nodes = cluster.list_processes("data")
    outage = cluster.pause(*nodes[:2]) if is_paused else keep_killed(cluster, *nodes[:2])
    with run_checked_load(cluster, call_timeout_ms=5000), outage:
        paths = create_tree(cluster.mounts, "small", 100, 20 * KIB)
        large_content = write_file(cluster.mounts[0] / "large", 48 * MIB)
        assert_same_bytes((cluster.mounts[0] / "restored").read_bytes(), restored_content)
        assert_same_bytes((cluster.mounts[1] / "large").read_bytes(), large_content)
        assert cluster.get_status()["hsm"]["restores_failed"] == 0

    # The load's fsck has found each chunk on exactly its three replicas.
    cluster.kill(*nodes[2:4])
    assert_tree_content(cluster.mounts[1], paths, 20 * KIB)
    assert_same_bytes((cluster.mounts[1] / "restored").read_bytes(), restored_content)
