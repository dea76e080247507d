"""Rebuilds, drains and purges make progress beside unreadable volumes, many objects and a stalled node."""

import time
from pathlib import Path

import pytest

from support.archive_nodes import add_archive_node, run_node_command
from support.backend_fixtures import provide_backend  # noqa: F401
from support.backends import list_volume_objects
from support.commands import SINGLE_NODE_OPTIONS, get_node_status, release_to_backend
from support.files import MIB, create_tree
from support.manifest import format_manifest, run_import
from support.marks import reproduces_open_bug
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(archive_seal_delay="1s", **SINGLE_NODE_OPTIONS)


def count_copies(cluster, *names):
    return sum(get_node_status(cluster, name).get("copy_count", 0) for name in names)


@pytest.mark.timeout(300)
@pytest.mark.cluster_options(archive_nodes=1, archive_volume_size="1MiB")
def test_readable_volumes_are_rebuilt_beside_unreadable_ones(stopped_cluster, backend):
    cluster = stopped_cluster
    cluster.start_all()
    create_tree(cluster.mounts, "files", 20, MIB)
    release_to_backend(cluster, cluster.mounts[0])
    names = list_volume_objects(backend, "archive-0")
    assert len(names) == 20
    backend.set_hook(
        f'[ "$1 $FIRN_ARCHIVE_NODE" != "get archive-0" ] || case $2 in {"|".join(names[:8])}) exit 1; esac'
    )

    add_archive_node(cluster)

    wait_until(lambda: count_copies(cluster, "archive-1") == 12, "second copies of the readable volumes", 150, 1)


@pytest.mark.load
@pytest.mark.timeout(400)
@reproduces_open_bug("the drain of a node with 60,000 imported objects evicts each download before it is copied")
def test_drain_moves_the_imported_objects_that_it_downloads(stopped_cluster, backend):
    cluster = stopped_cluster
    cluster.start_all()
    backend.set_hook(
        'case $1 in import-get) sleep 0.2; printf 0123456789 >"$3"; exit;; import-stat) echo 10; exit; esac'
    )
    rows = ([f"{key // 2000}/{key}", 10, 0, 0, 644, 1, 1, "-", "archive-0", "object", key] for key in range(60_000))
    run_import(cluster, format_manifest(rows), "--skip-object-checks")
    add_archive_node(cluster)

    run_node_command(cluster, "drain", "archive-0")

    time.sleep(45)
    calls = map(str.split, (backend.directory / "calls").read_text().splitlines())
    expected_count = max(1, len({call[1] for call in calls if call[0] == "import-get"}) // 2)
    wait_until(lambda: count_copies(cluster, "archive-1", "archive-2") >= expected_count, "the moved objects", 105, 2)


@pytest.mark.cluster_options(shards=1, replacement_delay="10s")
@reproduces_open_bug("a node whose catalog sync hangs stops the purges of the other nodes", is_slow=True)
def test_healthy_nodes_purge_beside_a_node_with_a_stalled_catalog(cluster, disk_faults):
    paths = create_tree(cluster.mounts, "files", 400, 100)
    cluster.archive_and_release(cluster.mounts[0])
    add_archive_node(cluster)
    wait_until(lambda: "copy_count" in get_node_status(cluster, "archive-2"), "the status of the new node")
    # Lets each shard learn of the new node.
    time.sleep(5)
    node = cluster.get_process("archive-2")

    with disk_faults.inject_at("slow_sync", 900_000, [Path(node.data_dir) / "catalog"]):
        try:
            for path in paths:
                (cluster.mounts[0] / path).unlink()

            wait_until(lambda: count_copies(cluster, "archive-0", "archive-1") == 0, "the purge of all copies", 70, 2)
        finally:
            cluster.kill(node)
