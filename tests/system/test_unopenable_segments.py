"""A data node returns with a segment file that it cannot open, as after the corruption of its inode."""

import time
from pathlib import Path

import pytest

from support.files import MIB, write_file
from support.marks import expect_failure
from support.waiting import wait_until

BUG = "one segment that cannot be opened stops a data node's inventory, scrubber and repair"


@pytest.mark.cluster_options(shards=1)
@pytest.mark.parametrize(
    "is_unopenable", [False, pytest.param(True, marks=expect_failure(BUG, strict=False))], ids=["missing", "unopenable"]
)
def test_chunks_of_lost_segments_are_repaired(cluster, is_unopenable):
    for name in ("first", "second"):
        write_file(cluster.mounts[0] / name, 2 * MIB)
    node = cluster.get_process("data-0")

    def is_replicated():
        status = cluster.get_status()["data"]
        return status["bytes_used"] >= 3 * 4 * MIB and not status["unconfirmed_chunks"]

    def is_repaired():
        status = cluster.get_status()["data"]
        return status["chunks_repaired"] >= 2 and not status["is_reconciling"]

    wait_until(is_replicated, "three replicas of each chunk", 60)
    time.sleep(4)  # The node syncs its index 2 s after a write. Before that, the same fault fails its start.
    cluster.kill(node)
    segments = sorted(Path(node.data_dir).glob("segments/*/*"))
    for segment in segments:
        segment.unlink()
    if is_unopenable:
        segments[0].symlink_to(segments[0].name)  # ELOOP instead of the EUCLEAN of a corrupt inode.
    cluster.start(node)
    wait_until(is_repaired, "the repair of both chunks", 15 if is_unopenable else 60)
    cluster.assert_fsck_passes()
