"""Users take turns on the drives, also if there are more users than drives."""

import shutil

import pytest

from support.files import KIB, write_file
from support.marks import requires_root
from support.waiting import wait_until

FIRST_UID = 60200
LATE_UID = 60199
FILE_SIZE = 128 * KIB
# At the slow bandwidth, the restore of one user's files takes two minutes of a drive.
FILES_PER_USER = 240
SLOW_BANDWIDTH = "256KiB"
POLICY_TIME = 0.6
# The starvation time of an archive, a turn of 3 T for each of six users, and a wide margin.
TURN_TIMEOUT = 60 * POLICY_TIME

pytestmark = [
    requires_root,
    pytest.mark.timeout(240),
    pytest.mark.cluster_options(archive_drives=2, archive_seek_time="10ms", archive_volume_size="30MiB", shards=1),
]


def request_as(cluster, uid, *arguments):
    identity = {"user": uid, "group": uid, "extra_groups": []}
    command = [cluster.scratch_directory / "bin/firn", "hsm", *arguments]
    assert cluster.spawn(*command, cwd="/", **identity).wait() == 0


def start_bulk_restores(cluster, user_count):
    """Each user restores the files of one volume. `late/released` is on another, and `late/new` is not archived."""
    mount = cluster.mounts[0]
    (cluster.scratch_directory / "bin").mkdir()
    shutil.copy(cluster.binary_directory / "firn", cluster.scratch_directory / "bin")
    if (libraries := cluster.binary_directory.with_name("lib")).exists():
        shutil.copytree(libraries, cluster.scratch_directory / "lib")
    for user_index in range(user_count):
        (mount / str(user_index)).mkdir()
        for index in range(FILES_PER_USER):
            write_file(mount / str(user_index) / str(index), FILE_SIZE)
        cluster.archive_and_release(mount / str(user_index))
    (mount / "late").mkdir()
    cluster.create_released_file("late/released", FILE_SIZE)
    write_file(mount / "late/new", FILE_SIZE)
    (mount / "late/new").chmod(0o666)
    cluster.restart_all(archive_bandwidth=SLOW_BANDWIDTH)
    for user_index in range(user_count):
        request_as(cluster, FIRST_UID + user_index, "restore", "-r", mount / str(user_index))


@pytest.mark.parametrize("user_count", [2, 6])
def test_small_requests_get_a_drive_beside_bulk_restores(cluster, user_count):
    start_bulk_restores(cluster, user_count)
    directory = cluster.mounts[0] / "late"
    request_as(cluster, LATE_UID, "restore", directory / "released")
    request_as(cluster, LATE_UID, "archive", directory / "new")
    for name, action in (("released", "restore"), ("new", "archive")):
        wait_until(lambda name=name: cluster.get_state(directory / name)["action"] == "none", action, TURN_TIMEOUT, 0.5)
