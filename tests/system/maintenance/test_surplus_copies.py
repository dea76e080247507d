"""A node that was drained and is in use again still has copies that no inode names (docs/operators/maintenance.md)."""

import time

import pytest

from maintenance.test_membership import retire_node
from support.archive_nodes import add_archive_node, locate_copy, run_node_command
from support.files import KIB, assert_same_bytes
from support.marks import requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def test_drain_does_not_rely_on_a_surplus_copy_whose_volume_is_gone(cluster):
    content = cluster.create_released_file("file", 200 * KIB)
    add_archive_node(cluster)
    run_node_command(cluster, "drain", "archive-0", "--wait")
    run_node_command(cluster, "undrain", "archive-0")
    # The drain must end between the node's inventory comparisons, which are 10 s and 30 s after its start.
    node = cluster.get_process("archive-0")
    cluster.kill(node)
    node = cluster.start(node)
    time.sleep(12)
    locate_copy(node, content)[0].unlink()

    retire_node(cluster, "archive-2")

    assert locate_copy(node, content)
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
