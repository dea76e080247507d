"""A running mount whose buffer takes longer to commit than a recall waits."""

import os
import time

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import start_blocking_call

BLOCK_COUNT = 47


def write_blocks(path):
    with path.open("r+b", buffering=0) as file:
        for index in range(BLOCK_COUNT):
            os.pwrite(file.fileno(), b"a" * MIB, (index + 1) * MIB)


@requires_root
def test_buffered_writes_survive_updates_of_a_header_and_a_trailer(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].touch()
    os.truncate(paths[0], 64 * MIB)
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=100e6):
        writer = start_blocking_call(get_errno, write_blocks, paths[0])
        time.sleep(1)
        with paths[1].open("r+b", buffering=0) as other_file:
            for _ in range(6):
                os.pwrite(other_file.fileno(), b"header", 0)
                os.pwrite(other_file.fileno(), b"trailer", 63 * MIB)
        assert writer.result() == 0
    assert paths[1].read_bytes()[MIB : (BLOCK_COUNT + 1) * MIB].count(b"a") == BLOCK_COUNT * MIB
