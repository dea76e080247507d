"""A restore while the data nodes that have a file's chunk cannot replay its segment."""

import pytest

from support.files import KIB, write_file
from support.marks import expect_failure, requires_root
from test_backup import create_backup
from test_deferred_replay import replace_segments_with_directories
from test_restore_sequences import lose_and_restore_metadata

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]

FALSE_LOSS = expect_failure("a restore removes a file whose chunks are only in unreplayed segments", strict=False)


@pytest.mark.parametrize("has_open_error", [False, pytest.param(True, marks=FALSE_LOSS)])
def test_restore_keeps_a_file_in_unreplayed_segments(cluster, has_open_error):
    *holders, absent_node = cluster.list_processes("data")
    cluster.kill(absent_node)
    write_file(cluster.mounts[0] / "file", 100 * KIB)
    cluster.kill(*holders)
    with replace_segments_with_directories(cluster, holders if has_open_error else []):
        for node in (*holders, absent_node):
            cluster.start(node)
        create_backup(cluster)
        report, _ = lose_and_restore_metadata(cluster)

    assert report == {}
