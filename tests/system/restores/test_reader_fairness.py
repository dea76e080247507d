"""A user's only blocked reader does not wait for all the earlier readers of other users."""

import subprocess

import pytest

from support.files import MIB, write_file
from support.marks import requires_root

FIRST_UID = 60200
LATE_UID = 60199
READER_COUNT = 60
# With T = 2 s, the documented bound for a drive is 2 T + S. This is that for each of four users, and a margin.
READ_TIMEOUT = 25

pytestmark = [
    requires_root,
    pytest.mark.timeout(200),
    pytest.mark.cluster_options(archive_drives=2, archive_seek_time="10ms", archive_volume_size="1MiB"),
]


def start_reader(cluster, uid, path):
    return cluster.spawn("cat", path, stdout=subprocess.DEVNULL, cwd="/", user=uid, group=uid, extra_groups=[])


@pytest.mark.parametrize("user_count", [1, 3])
def test_single_reader_gets_a_turn(cluster, user_count):
    directory = cluster.mounts[0] / "files"
    directory.mkdir()
    late_path, *paths = (directory / str(index) for index in range(READER_COUNT + 1))
    for path in (late_path, *paths):
        write_file(path, MIB)
    cluster.archive_and_release(directory)
    cluster.restart_all(archive_mount_latency="1500ms")
    for index, path in enumerate(paths):
        start_reader(cluster, FIRST_UID + index % user_count, path)
    cluster.wait_until_restoring(*paths[-10:])
    assert start_reader(cluster, LATE_UID, late_path).wait(READ_TIMEOUT) == 0
