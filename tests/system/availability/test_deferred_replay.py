"""A data node crashes after a write, and cannot open the unindexed segment for some time after its restart."""

import contextlib
import subprocess
import time

import pytest

from availability.test_unopenable_segments import exchange_paths, list_numbered_files
from maintenance.test_membership import add_node
from support.archive_nodes import run_node_command
from support.files import KIB, assert_same_bytes, write_file
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=1, movers=1, mounts=2)


@contextlib.contextmanager
def replace_segments_with_directories(cluster, nodes):
    """Makes the open of each segment of `nodes` fail with EISDIR."""
    segments = [segment for node in nodes for segment in list_numbered_files(node)]
    pairs = [(segment, cluster.scratch_directory / f"exchanged{index}") for index, segment in enumerate(segments)]
    for segment, directory in pairs:
        directory.mkdir()
        exchange_paths(segment, directory)
    yield
    for segment, directory in pairs:
        exchange_paths(segment, directory)


@pytest.mark.cluster_options(data_nodes=1)
@pytest.mark.parametrize("has_open_error", [False, True])
def test_drain_moves_the_chunks_of_an_unreplayed_segment(cluster, has_open_error):
    node = cluster.get_process("data-0")
    content = write_file(cluster.mounts[0] / "file", 100 * KIB)
    cluster.kill(node)
    with replace_segments_with_directories(cluster, [node] if has_open_error else []):
        node = cluster.start(node)
        for _ in range(3):
            add_node(cluster, "data")
        with contextlib.suppress(subprocess.TimeoutExpired):
            if run_node_command(cluster, "drain", node.name, "--wait", check=False, timeout=15).returncode == 0:
                cluster.kill(node)
                run_node_command(cluster, "remove", node.name)

    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


@pytest.mark.parametrize("has_open_error", [False, True])
def test_third_replica_is_fetched_after_a_late_replay(cluster, has_open_error):
    *holders, absent_node = cluster.list_processes("data")
    cluster.kill(absent_node)
    write_file(cluster.mounts[0] / "file", 100 * KIB)
    cluster.kill(*holders)
    with replace_segments_with_directories(cluster, holders if has_open_error else []):
        for node in (*holders, absent_node):
            cluster.start(node)
        time.sleep(5)  # A repair starts 2 s after the chunk's event.

    wait_until(lambda: cluster.get_status()["data"]["chunk_count"] == 3, "three replicas", 25 if has_open_error else 60)
