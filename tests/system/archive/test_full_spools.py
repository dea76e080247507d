"""A full spool delays only its own node's archives, and empties once the back end works."""

import time

import pytest

from support.archive_nodes import move_to_tmpfs
from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.backends import attach_backend
from support.commands import SINGLE_NODE_OPTIONS
from support.files import KIB, MIB, create_tree, write_file
from support.marks import reproduces_open_bug, requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(archive_seal_delay="1s", **SINGLE_NODE_OPTIONS)]


def wait_for_empty_spool(cluster, timeout):
    wait_until(lambda: cluster.get_status()["archive"]["spooled_bytes"] == 0, "an empty spool", timeout, 1)


@pytest.mark.cluster_options(archive_nodes=1, archive_volume_size="512KiB", archive_seal_delay="5s")
@reproduces_open_bug(
    "in a spool that an outage has filled, all uploads wait for the space to verify them", is_slow=True
)
def test_spool_that_filled_in_an_outage_empties(cluster, backend):
    move_to_tmpfs(cluster, "archive-0", 48 * MIB)
    backend.set_hook('case "$1 ${3-}" in put*.volume) sleep 2 ;; esac')
    # The index files and catalog records of the small files take the space that is left for a verifying download.
    create_tree(cluster.mounts, "small", 10_000, KIB)
    create_tree(cluster.mounts, "large", 70, 512 * KIB)

    with backend.fail_all_calls():
        cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "small")
        cluster.run_firn("hsm", "archive", "-r", cluster.mounts[0] / "large")
        copy_count = None
        while copy_count != (copy_count := cluster.get_status()["archive"]["copy_count"]):
            time.sleep(4)

    wait_for_empty_spool(cluster, 60)


@pytest.mark.cluster_options(
    archive_nodes=1, archive_volume_size="4MiB", archive_drives=1, archive_mount_latency="10ms"
)
@reproduces_open_bug("a node whose disk is full when it gets a back end uploads no volume, and reports no error")
def test_full_node_uploads_to_a_new_backend(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_all()
    move_to_tmpfs(cluster, "archive-0", 128 * MIB)
    create_tree(cluster.mounts, "files", 130, MIB)
    assert "No space" in cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0], check=False).stderr

    with attach_backend(cluster, "command"):
        cluster.restart_all()

        wait_until(lambda: cluster.get_status()["archive"]["uploads_completed"] > 0, "an upload")
        wait_for_empty_spool(cluster, 30)


@pytest.mark.cluster_options(archive_nodes=3, archive_drives=9, archive_volume_size="2MiB")
def test_archives_use_the_other_nodes_while_one_spool_is_full(cluster, backend):
    for index, size in enumerate([72 * MIB, 64 * MIB, 64 * MIB]):
        move_to_tmpfs(cluster, f"archive-{index}", size)
    backend.set_hook('[ "$FIRN_ARCHIVE_NODE" != archive-0 ] || exit 1')
    paths = [cluster.mounts[0] / str(index) for index in range(80)]

    for path in paths:
        write_file(path, MIB)
        cluster.run_firn("hsm", "archive", path)

    wait_until(lambda: all(state["archived"] for state in cluster.list_states(*paths)), "all archives", 100, 1)
