"""Background work that yields to clients must still end under a steady load."""

import contextlib
import os
import re
import threading

import pytest

from support.files import KIB, MIB, assert_same_bytes, create_tree, write_file
from support.marks import requires_root
from support.small_disks import fill_disk, get_available_bytes, move_to_small_disks
from support.waiting import start_call, wait_until


@contextlib.contextmanager
def repeat_in_threads(function, arguments):
    is_done = threading.Event()

    def repeat_call(argument):
        while not is_done.is_set():
            function(argument)

    calls = [start_call(repeat_call, argument) for argument in arguments]
    try:
        yield
    finally:
        is_done.set()
        for call in calls:
            call.result(timeout=60)


@pytest.mark.load
@pytest.mark.cluster_options(shards=1, meta_nodes=3)
def test_wiped_replica_catches_up_under_load(cluster):
    """The files are stored inline. During a transfer the shard logs several times raft_retained_bytes."""
    cluster.stop_all()
    path = cluster.directory / "firn.toml"
    path.write_text(re.sub("raft_retained_bytes = .*", 'raft_retained_bytes = "1MiB"', path.read_text()))
    cluster.start_all()
    create_tree(cluster.mounts, "tree", 6000, 8 * KIB)
    node = cluster.get_process("meta-2")
    cluster.kill(node)
    cluster.wipe(node)

    def are_replicas_current():
        return all(replica.get("current") for replica in cluster.get_status()["shards"][0]["replicas"])

    paths = [cluster.mounts[0] / f"file-{index}" for index in range(8)]
    with repeat_in_threads(lambda path: path.write_bytes(os.urandom(8 * KIB)), paths):
        cluster.start(node)
        wait_until(are_replicas_current, "the replica", 120, 0.5)


@requires_root
@pytest.mark.cluster_options(
    shards=1, meta_nodes=1, data_nodes=1, archive_nodes=1, archive_drives=2, archive_volume_size="2MiB"
)
def test_full_archive_node_repacks_while_its_drives_are_never_idle(cluster):
    [node] = cluster.list_processes("archive")
    move_to_small_disks(cluster, [node], 256 * MIB)
    tree = cluster.mounts[0] / "tree"
    tree.mkdir()
    paths = [tree / f"{index:03}" for index in range(200)]
    contents = [write_file(path, 60 * KIB) for path in paths]
    cluster.archive_and_release(tree)

    def restore_and_release(index):
        assert_same_bytes(paths[index].read_bytes(), contents[index])
        cluster.run_firn("hsm", "release", paths[index], check=False)

    with repeat_in_threads(restore_and_release, range(0, len(paths), 30)):
        fill_disk(node, 30 * MIB)  # Less than the reserve.
        for path in set(paths) - set(paths[::10]):
            path.unlink()
        wait_until(lambda: get_available_bytes(node) > 34 * MIB, "space beyond the reserve", 90, 0.5)
