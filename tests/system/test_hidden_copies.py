"""Copies of a released file inside the kernel, by a caller outside the mount's PID namespace."""

import os
import time

import pytest

from support.files import KIB, assert_same_bytes
from support.marks import expect_failure, requires_root
from support.waiting import start_call

RESTORE_SECONDS = 8


@requires_root
@expect_failure("a hidden caller's sendfile gives EINVAL if the restore takes over 5 s", strict=False)
@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=1, movers=1)
def test_sendfile_waits_for_a_long_restore(stopped_cluster, tmp_path):
    cluster = stopped_cluster
    cluster.isolates_mounts = True
    cluster.start_all()
    content = cluster.create_released_file("file", 32 * KIB)

    def copy_file():
        with (cluster.mounts[0] / "file").open("rb") as source, (tmp_path / "copy").open("wb") as target:
            os.sendfile(target.fileno(), source.fileno(), 0, len(content))

    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(copy_file)
        time.sleep(RESTORE_SECONDS)
    copy.result(timeout=60)
    assert_same_bytes((tmp_path / "copy").read_bytes(), content)
