"""Log entries that an earlier build of data directory version 3 has applied give the same result after an upgrade.

Commit 1342da0 wrote both stored clusters, and stopped with `firn cluster down`. All their changes are only in the logs.
"""

import pytest

from support.marks import requires_root
from support.stored_cluster import STORED_CLUSTER_DIRECTORY, load_cluster
from upgrades.test_stored_formats import assert_digests, start_on_new_ports

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, mounts=1)]


def assert_stored_files_are_intact(cluster, name):
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / f"{name}.tar.xz")
    start_on_new_ports(cluster)
    assert_digests(cluster.mounts[0], expected["digests"])
    cluster.assert_fsck_passes()


def test_write_after_a_logged_truncation_of_an_empty_file_survives_an_upgrade(stopped_cluster):
    assert_stored_files_are_intact(stopped_cluster, "version-3-logged-truncation")


def test_logged_compaction_of_a_preallocated_file_survives_an_upgrade(stopped_cluster):
    assert_stored_files_are_intact(stopped_cluster, "version-3-logged-compaction")
