"""Calls that need the kernel's lock of a file while an fsync waits for another mount's buffer."""

import os
import time

import pytest

from reads.test_calls_beside_uncommitted_buffers import STALL_SECONDS, stall_buffered_write, sync_file
from support.errors import get_errno
from support.marks import requires_root
from support.waiting import start_call


@requires_root
@pytest.mark.cluster_options(shards=1, meta_threads=1)
def test_chmod_succeeds_behind_an_fsync_of_another_mounts_buffer(stopped_cluster):
    with stall_buffered_write(stopped_cluster) as other_path:
        sync = start_call(get_errno, sync_file, other_path)
        time.sleep(STALL_SECONDS)
        error_number = get_errno(os.chmod, other_path, 0o600)
    sync.result()
    assert error_number == 0
