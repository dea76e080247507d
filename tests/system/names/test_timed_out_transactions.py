"""A check after `ETIMEDOUT` is final for a call that changes several shards."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.files import create_directories
from support.waiting import start_blocking_call

# The rename reaches the logs before its deadline of 10 s, and their syncs end after it.
PAUSE_DURATION = 7
SYNC_DURATION_MS = 4000


@pytest.mark.cluster_options(shards=3, meta_nodes=3)
def test_check_after_timeout_is_final_for_a_rename_across_shards(cluster, disk_faults):
    # The highest shard coordinates, so the target's shard only takes an intent.
    target, *_, source = sorted(create_directories(cluster.mounts[0], 6), key=lambda path: path.stat().st_ino)
    (source / "file").touch()
    checked_path = cluster.mounts[1] / target.name / "file"
    assert [path.exists() for path in (checked_path, source / "file", target / "file")] == [False, True, False]
    servers = cluster.list_processes("meta")
    with disk_faults.inject("slow_sync", SYNC_DURATION_MS, *servers):
        with cluster.pause(*servers):
            rename = start_blocking_call(get_errno, os.rename, source / "file", target / "file")
            time.sleep(PAUSE_DURATION)
        assert rename.result(30) in (0, errno.ETIMEDOUT, errno.EAGAIN)
        check_errno = get_errno(os.stat, checked_path)
    # This waits for the intent on the file.
    is_renamed = not (source / "file").exists()
    assert check_errno in (errno.EAGAIN, 0 if is_renamed else errno.ENOENT)
