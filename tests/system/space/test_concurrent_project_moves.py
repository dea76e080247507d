"""Concurrent renames into a project that has space for one of the files."""

import errno
import os
import threading

import pytest

from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import map_in_parallel

MOUNT_COUNT = 4

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=MOUNT_COUNT)]


def get_shard(path):
    return path.stat().st_ino >> 48


def move_files_into_project(cluster, source_name, project_name):
    """Returns the count of files of 1 MiB that a project with a limit of 1 MiB has accepted."""
    root = cluster.mounts[0]
    cluster.run_firn("quota", "set", "--project", root / project_name, "--bytes", "1MiB", root)
    for index in range(MOUNT_COUNT):
        (root / source_name / str(index)).touch()
        os.truncate(root / source_name / str(index), MIB)
    barrier = threading.Barrier(MOUNT_COUNT)

    def move_file(index):
        mount = cluster.mounts[index]
        barrier.wait()
        return get_errno(os.rename, mount / source_name / str(index), mount / project_name / str(index))

    errors = map_in_parallel(move_file, range(MOUNT_COUNT))
    assert set(errors) <= {0, errno.EDQUOT}
    return errors.count(0)


@pytest.mark.parametrize("spans_shards", [False, True], ids=["one_shard", "two_shards"])
def test_renames_from_one_shard_exceed_a_limit_by_at_most_the_free_space(cluster, spans_shards):
    source, *directories = [cluster.mounts[0] / str(index) for index in range(40)]
    for directory in (source, *directories):
        directory.mkdir()
    projects = [directory for directory in directories if (get_shard(directory) != get_shard(source)) == spans_shards]
    for project in projects[:8]:
        assert move_files_into_project(cluster, source.name, project.name) <= 2
