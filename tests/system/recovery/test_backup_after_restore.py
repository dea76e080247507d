"""A backup that is taken after an earlier restore is as complete as the first one (docs/operators/recovery.md)."""

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from recovery.test_restored_content import restore_on_empty_disks
from recovery.test_restored_copies import append_records, append_until_compacted
from support.files import assert_same_bytes
from support.marks import requires_root

pytestmark = [requires_root, pytest.mark.timeout(180), pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def test_log_from_before_an_earlier_restore_is_as_in_the_later_backup(cluster):
    path = cluster.mounts[0] / "log"
    content = append_records(path, 20, "start")
    create_backup(cluster)
    restore_on_empty_disks(cluster)
    create_backup(cluster)
    append_until_compacted(cluster, path, "later")
    destroy_metadata(cluster)

    report, _ = restore_backup(cluster)

    assert report == {}
    assert_same_bytes(path.read_bytes(), content)
