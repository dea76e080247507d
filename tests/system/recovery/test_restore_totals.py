"""The totals in the report of a restore (docs/operators/recovery.md)."""

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, make_content
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


@pytest.mark.cluster_options(purge_delay="1h")
@pytest.mark.parametrize("is_rearchived", [False, True])
def test_imported_file_is_either_adopted_or_not_imported(cluster, is_rearchived):
    create_backup(cluster)
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": make_content(0, KIB)}, node_indexes=[0])))
    if is_rearchived:
        cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "file")
    destroy_metadata(cluster)

    _, totals = restore_backup(cluster)

    assert (totals["adopted"], totals["not_imported"]) == ((1, 0) if is_rearchived else (0, 1))


def test_empty_import_without_a_copy_is_not_lost(cluster):
    rows = write_volumes(cluster, {"file": b""}, node_indexes=[0])
    cluster.restart_all(purge_delay="1s")
    run_import(cluster, format_manifest(rows))
    create_backup(cluster)
    (cluster.mounts[0] / "file").unlink()
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge", 60)
    destroy_metadata(cluster)

    _, totals = restore_backup(cluster)

    assert totals["lost"] == 0
    assert (cluster.mounts[0] / "file").read_bytes() == b""
    cluster.assert_fsck_passes()
