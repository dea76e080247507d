"""A server whose store has a corrupt table file regains its redundancy without an operator."""

import time
from pathlib import Path

import pytest

from support.disk_faults import flip_bit
from support.files import KIB, assert_tree_content, create_tree, write_file
from support.waiting import wait_until


def corrupt_files(node, pattern):
    paths = [path for path in Path(node.data_dir).glob(pattern) if path.stat().st_size]
    assert paths, f"{node.name} has no file {pattern}"
    for path in paths:
        flip_bit(path, 10)


def kill_with_table_file(cluster, node):
    """The recovery of an index or a catalog writes a table file, if its log had been synced."""

    def restart_and_list_tables():
        cluster.start(node)
        time.sleep(2)
        cluster.kill(cluster.get_process(node.name))
        return list(Path(node.data_dir).glob("index/*.sst" if node.role == "data" else "catalog/*.sst"))

    cluster.kill(node)
    wait_until(restart_and_list_tables, f"a table file of {node.name}")


def wait_until_replicas_are_current(cluster):
    def are_current():
        return all(replica.get("current") for shard in cluster.get_status()["shards"] for replica in shard["replicas"])

    wait_until(are_current, "current replicas")


def create_flushed_tree(cluster, node):
    """The files' content is stored in shard 1, and exceeds its memory table."""
    paths = create_tree(cluster.mounts, "tree", 2000, 8 * KIB)
    wait_until(lambda: list(Path(node.data_dir).glob("shard-1/*.sst")), "a flush")
    return paths


def test_data_node_with_a_corrupt_index_rebuilds_it(cluster):
    write_file(cluster.mounts[0] / "file", 100 * KIB)
    node = cluster.get_process("data-0")
    kill_with_table_file(cluster, node)
    corrupt_files(node, "index/*.sst")
    cluster.start(node)

    def is_repaired():
        status = cluster.get_status()
        return not (
            status["unreachable_nodes"] or status["data"]["is_reconciling"] or status["data"]["pending_repairs"]
        )

    wait_until(is_repaired, f"the repair of {node.name}", timeout=20)


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*", "CURRENT"])
def test_archive_node_with_a_corrupt_catalog_rebuilds_it(cluster, pattern):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 100 * KIB)
    cluster.archive_and_release(path)
    node = cluster.get_process("archive-0")
    kill_with_table_file(cluster, node)
    corrupt_files(node, f"catalog/{pattern}")
    cluster.start(node)
    assert (Path(node.data_dir) / "catalog.corrupt").is_dir()
    cluster.kill(cluster.get_process("archive-1"))
    assert path.read_bytes() == content


@pytest.mark.cluster_options(shards=1, meta_nodes=3)
def test_metadata_node_with_a_corrupt_shard_catches_up(cluster):
    node = cluster.get_process("meta-0")
    paths = create_flushed_tree(cluster, node)
    cluster.kill(node)
    corrupt_files(node, "shard-*/*.sst")
    for _ in range(2):  # The second start recovers the log of the rebuilt replica.
        cluster.start(node)
        wait_until_replicas_are_current(cluster)
        cluster.kill(cluster.get_process(node.name))
    assert (Path(node.data_dir) / "shard-1.corrupt").is_dir()
    cluster.start(node)
    wait_until_replicas_are_current(cluster)
    cluster.kill(cluster.get_process("meta-1"))
    assert_tree_content(cluster.mounts[1], paths[::20], 8 * KIB)
