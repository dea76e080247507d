"""A restore of a backup that is older than an import."""

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, assert_same_bytes, list_regular_files, make_content
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root

VOLUME_COLUMN = 9

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def test_file_of_a_retired_imported_volume_survives_a_restore(cluster):
    mount = cluster.mounts[0]
    content = make_content("imported", 50 * KIB)
    create_backup(cluster)
    rows = write_volumes(cluster, {"file": content})
    run_import(cluster, format_manifest(rows))
    for volume in cluster.list_volumes():
        cluster.run_firn("volume", "retire", "--wait", mount, volume["volume"])
    for node_index in (0, 1):
        get_volume_path(cluster, node_index, rows[0][VOLUME_COLUMN]).unlink()
    cluster.assert_fsck_passes()
    destroy_metadata(cluster)

    restore_backup(cluster)
    run_import(cluster, format_manifest(rows), check=False)

    (path,) = list_regular_files(mount)
    assert_same_bytes(path.read_bytes(), content)
