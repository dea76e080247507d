"""All ranks of a job try to remove their common directory, as os.removedirs does."""

import collections
import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from recovery.test_partial_rollback import create_directory_on_shard
from support.errors import get_errno
from support.marks import requires_root

MOUNT_COUNT = 32
RANKS_PER_MOUNT = 8

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=MOUNT_COUNT, meta_threads=2)]


def test_all_ranks_learn_that_a_directory_on_another_shard_is_not_empty(cluster):
    directory = create_directory_on_shard(cluster.mounts[0], 2)
    (directory / "file").touch()
    paths = [mount / directory.name for mount in cluster.mounts] * RANKS_PER_MOUNT
    with ThreadPoolExecutor(len(paths)) as executor:
        error_counts = collections.Counter(executor.map(lambda path: get_errno(os.rmdir, path), paths * 2))
    assert error_counts.keys() == {errno.ENOTEMPTY}, error_counts
