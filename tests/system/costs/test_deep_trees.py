"""One user's deep directory tree must not stop other users' calls."""

import os
import time

import pytest

from support.commands import apply_new_class, copy_executable
from support.errors import get_errno
from support.files import create_directories
from support.marks import reproduces_open_bug, requires_root
from support.timed_calls import time_calls
from support.user_load import (
    assert_calls_succeed,
    assert_creates_succeed,
    assert_shard_serves,
    call_as_user,
    create_home,
    create_nested_directories,
    fork_as_user,
    write_file_at,
)
from support.users import OWNER
from support.waiting import map_in_parallel, wait_until

pytestmark = [requires_root, pytest.mark.load, pytest.mark.timeout(600)]

DEPTH = 32_000


@pytest.fixture
def scratch(cluster):
    with time_calls(cluster):
        yield create_home(cluster.mounts[0] / "scratch", OWNER)


def create_linked_file(directory_descriptor, name, name_count):
    write_file_at(directory_descriptor, name, b"")
    for index in range(1, name_count):
        os.link(name, f"{name}.{index}", src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)


@reproduces_open_bug("the expiry of a file with a name below 24,000 directories blocks a metadata thread for minutes")
def test_creates_succeed_beside_the_expiry_of_a_deep_file(cluster, scratch):
    def create_file():
        bottom = create_nested_directories(scratch, 24_000)
        create_linked_file(os.open(scratch, os.O_RDONLY), "file", 31)
        os.link(scratch / "file", "file", dst_dir_fd=bottom)

    homes = create_directories(cluster.mounts[1], 8)
    call_as_user(OWNER, create_file)

    apply_new_class(cluster, scratch, "--delete-unused-after", "2s")

    assert_creates_succeed(homes, 90)


@pytest.mark.cluster_options(shards=1, archive_quiet_time="10s")
@reproduces_open_bug("linked files below 32,000 directories of a --no-archive class block metadata threads repeatedly")
def test_creates_succeed_beside_deep_files_that_are_not_archived(cluster, scratch):
    def create_files():
        bottom = create_nested_directories(scratch, DEPTH)
        for index in range(128):
            create_linked_file(bottom, str(index), 32)
        map_in_parallel(lambda index: write_file_at(bottom, str(index), b"x"), range(128), 128)

    apply_new_class(cluster, scratch, "--no-archive")

    call_as_user(OWNER, create_files)

    assert_shard_serves(cluster, 75)


@reproduces_open_bug("moves of directories below 32,000 others hold the mount's rename lock, so other renames fail")
def test_renames_succeed_beside_moves_of_deep_directories(cluster, scratch):
    def move_directories():
        def move_directory(index):
            paths = [f"moved{index}", f"parent{index}/moved"]
            while True:
                if get_errno(lambda: os.rename(*paths, src_dir_fd=bottom, dst_dir_fd=bottom)):
                    time.sleep(0.5)
                if os.access(paths[1], os.F_OK, dir_fd=bottom):
                    paths.reverse()

        bottom = create_nested_directories(scratch, DEPTH)
        for index in range(8):
            os.mkdir(f"moved{index}", dir_fd=bottom)
            os.mkdir(f"parent{index}", dir_fd=bottom)
        (scratch / "ready").touch()
        map_in_parallel(move_directory, range(8))

    file_paths = [directory / "file" for directory in create_directories(cluster.mounts[0], 2)]
    file_paths[0].touch()
    with fork_as_user(OWNER, move_directories):
        wait_until((cluster.mounts[1] / "scratch/ready").exists, "the deep tree", 400, 1)

        assert_calls_succeed(lambda index: os.rename(file_paths[index % 2], file_paths[1 - index % 2]), 40)


@reproduces_open_bug("`firn path` of a file with 300 names below 8,000 long names blocks the whole mount")
def test_creates_succeed_beside_a_path_query_for_a_deep_file(cluster, scratch):
    def create_file():
        bottom = create_nested_directories(scratch, 8000, "d" * 255)
        create_linked_file(bottom, "file", 300)
        return os.stat("file", dir_fd=bottom).st_ino

    homes = create_directories(cluster.mounts[0], 1)
    command = [copy_executable(cluster, cluster.scratch_directory), "path", "--mount", cluster.mounts[0]]

    with open(os.devnull, "w") as output:
        cluster.spawn(*command, hex(call_as_user(OWNER, create_file)), user=OWNER.uid, cwd="/", stdout=output)

    assert_creates_succeed(homes, 40)
