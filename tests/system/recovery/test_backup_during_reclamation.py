"""A backup that is taken while a mount copies the rest of mostly overwritten chunks."""

import os
import time

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.waiting import wait_until

FILE_SIZE = 2 * MIB
KEPT_SIZE = 200 * KIB
# A mount starts to copy after 1 s.
RECLAMATION_DELAY = 2

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def test_file_that_grew_during_its_reclamation_is_as_in_the_backup(cluster):
    path = cluster.mounts[0] / "file"
    content = write_file(path, FILE_SIZE)[:KEPT_SIZE] + bytes(KIB)
    # The pause stands for the duration of a large copy.
    with cluster.pause(*cluster.list_processes("data")):
        os.truncate(path, KEPT_SIZE)
        time.sleep(RECLAMATION_DELAY)
        os.truncate(path, len(content))
        create_backup(cluster)
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] < FILE_SIZE, "the removal of the first chunk", 60)
    destroy_metadata(cluster)

    report, _ = restore_backup(cluster)

    assert report == {}
    assert_same_bytes(path.read_bytes(), content)
