"""A one-way cut lets the shard apply a change whose reply never reaches the mount."""

import errno
import time

import pytest

from support import partition
from support.evaluator import start_evaluator
from support.marks import requires_root
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1)]


def drop_replies(cluster):
    """Drops all that is sent to the mount of ISOLATED_GID, but nothing that it sends."""
    rules = [f"meta skgid {partition.ISOLATED_GID} counter ct mark set 1 accept", "ct mark 1 drop"]
    return partition.drop_packets(cluster, rules)


def test_writes_after_a_truncation_with_a_lost_reply_are_stored(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"....")
    # In another process, because each subprocess of this one would wait for the commit when it closes the descriptor.
    with start_evaluator("/") as evaluate_expression:
        descriptor = evaluate_expression(f"os.open('{paths[0]}', os.O_RDWR)")
        with drop_replies(cluster):
            assert evaluate_expression(f"os.ftruncate({descriptor}, 2)") == str(errno.ETIMEDOUT)
            writes = start_call(evaluate_expression, f"[os.pwrite({descriptor}, b'BB', offset) for offset in (4, 0)]")
            time.sleep(2)
        if writes.result(30) == str(errno.ETIMEDOUT):  # The mount has not reconnected within the write's timeout.
            evaluate_expression(f"os.fsync({descriptor})")
            assert evaluate_expression(f"[os.pwrite({descriptor}, b'BB', offset) for offset in (4, 0)]") == "[2, 2]"
        content = evaluate_expression(f"os.pread({descriptor}, 8, 0)")
        assert evaluate_expression(f"os.close({descriptor})") == "None"
    assert content == str(paths[1].read_bytes())
    assert paths[1].read_bytes() in (b"BB\0\0BB", b"BB..BB")
