"""Reads whose only intact replica is on a node that does not answer."""

import errno

import pytest

from support.commands import assert_readable
from support.errors import get_errno
from support.files import KIB, write_file


@pytest.mark.cluster_options(shards=2)
def test_read_gives_no_eio_while_the_intact_replica_is_silent(cluster):
    wiped_node, silent_node, absent_node = cluster.list_processes("data")
    cluster.kill(absent_node)
    content = write_file(cluster.mounts[0] / "file", 100 * KIB)
    with cluster.pause(silent_node):
        cluster.kill(wiped_node)
        cluster.wipe(wiped_node)
        for node in (absent_node, wiped_node):
            cluster.start(node)
        assert get_errno((cluster.mounts[1] / "file").read_bytes) == errno.ETIMEDOUT
    assert_readable(cluster, cluster.mounts[1] / "file", content)
