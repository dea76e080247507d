"""A restore while the data nodes that have a file's chunk cannot replay its segment."""

import os

import pytest

from availability.test_deferred_replay import replace_segments_with_directories
from recovery.test_backup import create_backup, format_backup_command, restore_backup
from recovery.test_restore_sequences import swap_metadata_disks
from support.files import KIB, write_file
from support.marks import requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


@pytest.mark.parametrize("has_open_error", [False, True])
def test_restore_keeps_a_file_in_unreplayed_segments(cluster, has_open_error):
    *holders, absent_node = cluster.list_processes("data")
    cluster.kill(absent_node)
    content = write_file(cluster.mounts[0] / "file", 100 * KIB)
    cluster.kill(*holders)
    with replace_segments_with_directories(cluster, holders if has_open_error else []):
        for node in (*holders, absent_node):
            cluster.start(node)
        create_backup(cluster)
        swap_metadata_disks(cluster)
        if has_open_error:
            result = cluster.run_firn(*format_backup_command(cluster, "restore"), check=False)
            assert result.returncode == os.EX_TEMPFAIL
            assert "cannot be replayed" in result.stderr

    report, _ = restore_backup(cluster)

    assert report == {}
    assert (cluster.mounts[0] / "file").read_bytes() == content
