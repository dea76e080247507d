"""A dead shard fails neither the moves nor the creation of directories on other shards."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.files import create_directories
from support.partial_outage import ROOT_SHARD, choose_dead_shard, create_directory_on_shard
from support.waiting import start_call

FAILING_MOVE_COUNT = 3
# A transaction holds the directory-move lock for up to 5 s.
MAX_MOVE_SECONDS = 4

pytestmark = [pytest.mark.cluster_options(meta_nodes=6, mounts=FAILING_MOVE_COUNT + 1), pytest.mark.timeout(120)]


@pytest.mark.parametrize("dead_directory", ["ancestor", "source"])
def test_moves_succeed_beside_those_that_need_a_dead_shard(cluster, dead_directory):
    mount, *other_mounts = cluster.mounts
    dead_shard, victims = choose_dead_shard(cluster)
    sources = [f"source{index}" for index in range(FAILING_MOVE_COUNT)]
    for name in ("ancestor", "ancestor/target", "left", "right", "left/moved", *sources):
        create_directory_on_shard(mount, mount / name, dead_shard if name.rstrip("012") == dead_directory else 1)
    targets = [os.open(other_mount / "ancestor/target", os.O_PATH) for other_mount in other_mounts]

    def move_source(index):
        time.sleep(index * 0.1)
        return get_errno(lambda: os.rename(other_mounts[index] / sources[index], "moved", dst_dir_fd=targets[index]))

    try:
        time.sleep(1.1)
        for other_mount, source in zip(other_mounts, sources, strict=True):
            (other_mount / source).stat()
        cluster.kill(*victims)
        failing_moves = [start_call(move_source, index) for index in range(FAILING_MOVE_COUNT)]
        paths = [mount / "left/moved", mount / "right/moved"]
        while not all(move.done() for move in failing_moves):
            start_time = time.monotonic()
            os.rename(*paths)
            assert time.monotonic() - start_time < MAX_MOVE_SECONDS
            paths.reverse()
            time.sleep(0.05)
        assert {move.result() for move in failing_moves} <= {errno.EAGAIN, errno.ETIMEDOUT}
    finally:
        for target in targets:
            os.close(target)


@pytest.mark.cluster_options(mounts=1)
def test_mkdir_in_a_healthy_directory_avoids_a_dead_shard(cluster):
    dead_shard, victims = choose_dead_shard(cluster)
    shard_count = len(cluster.get_status()["shards"])
    cluster.kill(*victims)

    for directory in create_directories(cluster.mounts[0], 2 * shard_count):
        (directory / "file").touch()

    cluster.start_all()
    create_directory_on_shard(cluster.mounts[0], cluster.mounts[0] / "later", dead_shard)
    cluster.assert_fsck_passes()


def test_move_succeeds_after_the_death_of_a_shard_that_was_moving_directories(cluster):
    mount, *other_mounts = cluster.mounts
    dead_shard, victims = choose_dead_shard(cluster)
    for name in ("left", "right", "left/moved", "dead"):
        create_directory_on_shard(mount, mount / name, dead_shard if name == "dead" else ROOT_SHARD)
    for other_mount in other_mounts:
        create_directory_on_shard(mount, mount / "dead" / other_mount.name, dead_shard)
        create_directory_on_shard(mount, mount / "dead" / other_mount.name / "moved", dead_shard)

    def move_until_error(other_mount):
        paths = [other_mount / "dead" / other_mount.name / "moved", other_mount / f"dead/moved{other_mount.name}"]
        while get_errno(os.rename, *paths) == 0:
            paths.reverse()

    moves = [start_call(move_until_error, other_mount) for other_mount in other_mounts]
    time.sleep(1)
    cluster.kill(*victims)
    for move in moves:
        move.result(60)
    os.rename(mount / "left/moved", mount / "right/moved")
