"""Calls beside a mapping whose dirty pages take longer to write back than a recall waits."""

import mmap
import os

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root

BLOCK_SIZE = MIB


@requires_root
def test_stores_survive_writes_to_other_pages(stopped_cluster):
    """Without a slow link, it takes about 50,000 dirty pages that are not adjacent."""
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    paths = [mount / "file" for mount in cluster.mounts]
    offsets = range(0, 96 * BLOCK_SIZE, 2 * BLOCK_SIZE)
    with paths[0].open("w+b", buffering=0) as file:
        file.truncate(offsets.stop)
        mapping = mmap.mmap(file.fileno(), 0)
        with partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=100e6):
            for offset in offsets:
                mapping[offset : offset + BLOCK_SIZE] = b"a" * BLOCK_SIZE
            with paths[1].open("r+b", buffering=0) as other_file:
                for offset in reversed(offsets):
                    os.pwrite(other_file.fileno(), b"b", offset + BLOCK_SIZE)
        error_number = get_errno(mapping.flush)
        mapping.close()
    content = paths[1].read_bytes()
    assert (content.count(b"a"), content.count(b"b")) == (len(offsets) * BLOCK_SIZE, len(offsets))
    assert not error_number
