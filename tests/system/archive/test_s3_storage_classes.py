"""Lifecycle rules, storage classes and keys as real S3 services have them."""

import time

import pytest

from support.backends import set_backend_keys
from support.commands import SINGLE_NODE_OPTIONS, assert_readable, release_to_backend
from support.files import KIB, write_file
from support.marks import reproduces_open_bug
from support.tiered_s3 import attach_tiered_server

pytestmark = pytest.mark.cluster_options(archive_nodes=1, archive_seal_delay="1s", **SINGLE_NODE_OPTIONS)


@pytest.fixture
def server(stopped_cluster):
    with attach_tiered_server(stopped_cluster) as server:
        yield server


@pytest.fixture
def cluster(stopped_cluster, server):
    stopped_cluster.start_all()
    return stopped_cluster


def store_file(cluster):
    content = write_file(cluster.mounts[0] / "file", 300 * KIB)
    release_to_backend(cluster, cluster.mounts[0] / "file")
    return content


@reproduces_open_bug("a volume in Ceph's cloud tier has the size 0, so it counts as lost and its files give EIO")
def test_volume_is_restored_from_the_cloud_tier_of_ceph(cluster, server):
    content = store_file(cluster)

    server.transition_objects("CLOUDTIER", ".volume")
    # A node compares the sizes of its volumes every 15 s.
    time.sleep(25)

    assert_readable(cluster, cluster.mounts[0] / "file", content)


@reproduces_open_bug("RestoreObject always has Days, which Intelligent-Tiering refuses, so the read waits for ever")
def test_volume_is_restored_from_an_archive_tier_of_intelligent_tiering(cluster, server):
    content = store_file(cluster)

    server.transition_objects("INTELLIGENT_TIERING", ".volume")

    assert_readable(cluster, cluster.mounts[0] / "file", content)


@reproduces_open_bug("a node with an empty disk never recovers if a lifecycle rule has moved an index to GLACIER")
def test_node_recovers_from_an_archived_index(cluster, server):
    content = store_file(cluster)
    server.transition_objects("GLACIER", ".volume")
    server.transition_objects("GLACIER", ".index")

    cluster.kill(node := cluster.get_process("archive-0"))
    cluster.wipe(node)
    cluster.start(node)

    assert_readable(cluster, cluster.mounts[0] / "file", content)


@reproduces_open_bug("a node accepts the tier Expedited for DEEP_ARCHIVE, with which no released file can be restored")
def test_recall_tier_that_the_storage_class_lacks_is_refused_or_works(cluster):
    cluster.stop_all()
    set_backend_keys(cluster, storage_class='"DEEP_ARCHIVE"', recall_tier='"Expedited"', verify_by_download="false")

    result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)

    if result.returncode != 0:
        assert "tier" in result.stderr.lower()
    else:
        cluster.start_all()
        assert_readable(cluster, cluster.mounts[0] / "file", store_file(cluster))


@reproduces_open_bug("after a rotation of its S3 key, a node cannot start during an outage of the back end")
def test_node_with_a_rotated_key_starts_during_an_outage(cluster, server):
    server.write_credentials("second")
    store_file(cluster)
    cluster.kill(node := cluster.get_process("archive-0"))
    server.is_down = True

    cluster.start(node)

    write_file(cluster.mounts[0] / "other", KIB)
    cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "other", timeout=30)
