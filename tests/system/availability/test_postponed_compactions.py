"""A metadata node keeps serving while its disk has too little space for a compaction."""

import os
import random
import re
from pathlib import Path

import pytest

from availability.test_full_disks import fill_metadata_disks
from support.files import KIB, MIB
from support.marks import requires_root
from support.small_disks import move_to_small_disks

# More than the 64 files in level 0 at which RocksDB stopped all writes.
TABLE_FILE_COUNT = 100

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1)]


def test_changes_succeed_after_many_flushes_without_a_compaction(cluster):
    (node,) = cluster.list_processes("meta")
    config_path = cluster.directory / "firn.toml"
    # The store is flushed whenever the log has filled its segments.
    config_text = re.sub("wal_segment_size = .*", 'wal_segment_size = "64KiB"', config_path.read_text())
    config_path.write_text(re.sub("wal_segment_limit = .*", "wal_segment_limit = 4", config_text))
    move_to_small_disks(cluster, [node], 256 * MIB)
    paths = [cluster.mounts[0] / str(index) for index in range(400)]
    for path in paths:
        path.touch()
        os.setxattr(path, "user.value", random.randbytes(60 * KIB))
    fill_metadata_disks(cluster, [node], 16 * MIB)

    def count_table_files():
        return len(list(Path(node.data_dir).glob("**/*.sst")))

    for _ in range(2000):
        if count_table_files() >= TABLE_FILE_COUNT:
            break
        for _ in range(100):
            paths[0] = paths[0].rename(paths[0].with_name("b" * 255 if paths[0].name[0] == "a" else "a" * 255))
    assert count_table_files() >= TABLE_FILE_COUNT
    paths[0].unlink()
