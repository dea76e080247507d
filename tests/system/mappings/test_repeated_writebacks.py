"""A mount repeats the commit of a writeback that the shard has applied, after another mount has compacted the file."""

import contextlib
import errno
import time

import pytest

from support import partition
from support.evaluator import start_evaluator
from support.marks import requires_root
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1)]

# Compactor::kMinExtentCount. The last of these appends schedules a compaction.
APPEND_COUNT = 64
COMPACTION_SECONDS = 3


def drop_metadata_replies(cluster):
    """Drops all that the metadata nodes send to the mount of ISOLATED_GID."""
    ports = ", ".join(partition.get_port(cluster.get_process(f"meta-{index}")) for index in range(3))
    mark_rule = f"meta skgid {partition.ISOLATED_GID} tcp dport {{ {ports} }} counter ct mark set 1 accept"
    return partition.drop_packets(cluster, [mark_rule, "ct mark 1 drop"])


def read_header(path):
    with open(path, "rb", buffering=0) as file:
        return file.read(8)


@pytest.mark.parametrize("does_commit_time_out", [False, True])
def test_writeback_with_a_lost_reply_survives_a_compaction(stopped_cluster, does_commit_time_out):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    mapped_path, appended_path = (mount / "file" for mount in cluster.mounts)
    mapped_path.write_bytes(b"o" * 65536)
    with start_evaluator("/") as evaluate_expression, open(appended_path, "ab", buffering=0) as log_file:
        descriptor = evaluate_expression(f"os.open('{mapped_path}', os.O_RDWR)")
        evaluate_expression(f"globals().update(mapping=__import__('mmap').mmap({descriptor}, 4096))")
        assert evaluate_expression("mapping.write(b'nnnn')") == "4"
        evaluate_expression(f"os.fstat({descriptor})")  # The writeback needs a lease on the attributes.
        with drop_metadata_replies(cluster) if does_commit_time_out else contextlib.nullcontext():
            msync = start_call(evaluate_expression, "mapping.flush()")
            wait_until(lambda: read_header(appended_path) == b"nnnnoooo", "the commit is applied", timeout=15)
            for _ in range(APPEND_COUNT):
                log_file.write(b"line\n")
            time.sleep(COMPACTION_SECONDS)
            assert msync.result(40) == (str(errno.ETIMEDOUT) if does_commit_time_out else "None")
        wait_until(lambda: evaluate_expression(f"os.fsync({descriptor})") == "None", "fsync succeeds")
    assert "is missing" not in cluster.run_firn("fsck", cluster.mounts[1], check=False).stdout
    assert appended_path.read_bytes() == b"nnnn".ljust(65536, b"o") + b"line\n" * APPEND_COUNT
