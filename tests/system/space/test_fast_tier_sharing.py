"""One user's files and requests must not stop the writes and restores of others."""

import contextlib
import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS, apply_new_class, assert_readable, run_firn_as_user
from support.errors import get_errno
from support.files import MIB, create_directories, write_file
from support.marks import reproduces_open_bug, requires_root
from support.user_load import call_as_user, create_home, create_nested_directories, fork_as_user, write_file_at
from support.users import OTHER_USER, OWNER
from support.waiting import map_in_parallel, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)]

# Lets the mounts and the policy learn the tier's usage.
USAGE_DELAY = 5


def assert_tier_has_space(cluster, released_content):
    time.sleep(USAGE_DELAY)
    assert get_errno(write_file, cluster.mounts[0] / "output", len(released_content)) == 0
    assert_readable(cluster, cluster.mounts[0] / "input", released_content)


@pytest.mark.cluster_options(fast_tier_capacity="64MiB", restore_grace_time="1s")
@reproduces_open_bug("a user who reads released files and keeps them open fills the fast tier, so others get ENOSPC")
def test_open_files_of_one_user_leave_space_for_others(cluster):
    def read_files():
        with contextlib.suppress(OSError):
            for path in paths:
                os.read(os.open(path, os.O_RDONLY), 4 * MIB)

    content = cluster.create_released_file("input", 8 * MIB)
    paths = [directory / str(index) for directory in create_directories(cluster.mounts[0], 2) for index in range(8)]
    for path in paths:
        cluster.create_released_file(path, 4 * MIB)

    with fork_as_user(OWNER, read_files) as wait_for_result:
        wait_for_result()
        assert_tier_has_space(cluster, content)


@pytest.mark.cluster_options(fast_tier_capacity="64MiB")
@reproduces_open_bug("one user's files in a --no-archive class fill the fast tier, so others get ENOSPC")
def test_unarchived_files_of_one_user_leave_space_for_others(cluster):
    content = cluster.create_released_file("input", 8 * MIB)
    scratch = create_home(cluster.mounts[0] / "scratch", OWNER)
    apply_new_class(cluster, scratch, "--no-archive")

    call_as_user(OWNER, any, (get_errno(write_file, scratch / str(index), 2 * MIB) for index in range(40)))

    assert_tier_has_space(cluster, content)


@reproduces_open_bug("a reader's staging request keeps the owner above the limit on resident bytes, with EDQUOT")
def test_staging_request_of_a_reader_does_not_block_the_writes_of_the_owner(cluster):
    home = create_home(cluster.mounts[0] / "home", OWNER)
    for index in range(4):
        OWNER.call(write_file, home / str(index), 4 * MIB)
    cluster.archive_and_release(home)
    cluster.run_firn("quota", "set", "--user", OWNER.uid, "--resident-bytes", "8MiB", home)

    request = run_firn_as_user(cluster, OTHER_USER, "stage", "create", "input", "-r", "--wait", home, check=False)
    assert request.returncode == 0 or "quota" in request.stderr.lower(), request.stderr
    run_firn_as_user(cluster, OWNER, "hsm", "release", "-r", home, check=False)
    time.sleep(USAGE_DELAY)

    wait_until(lambda: OWNER.call(get_errno, write_file, home / "result", 10) == 0, "a write by the owner", 5, 1)


@pytest.mark.load
@pytest.mark.timeout(400)
@pytest.mark.cluster_options(
    shards=1, fast_tier_capacity="256MiB", archive_quiet_time="2s", no_split_hot_directories=True, split_name_count=0
)
@reproduces_open_bug("behind many --no-archive files, the policy finds no file to release, so a restore gives ENOSPC")
def test_restore_gets_the_space_of_files_whose_archive_is_deferred(cluster):
    content = cluster.create_released_file("input", 100 * MIB)
    scratch, project = create_directories(cluster.mounts[0], 2)
    # The policy needs a request for each level and each 128 files, so a deep directory saves files.
    bottom = create_nested_directories(scratch, 4000)
    apply_new_class(cluster, scratch, "--no-archive")
    apply_new_class(cluster, project, "--archive-after", "1d")
    map_in_parallel(lambda index: write_file_at(bottom, str(index), b"x"), range(6000), 8)
    os.close(bottom)
    for index in range(18):
        write_file(project / str(index), 10 * MIB)
    # The policy must have deferred all files.
    time.sleep(30)

    assert_readable(cluster, cluster.mounts[1] / "input", content, 60)
