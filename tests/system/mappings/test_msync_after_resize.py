"""An `msync` of one page does not keep writing the other dirty pages of its mapping."""

import mmap
import re
import time
from pathlib import Path

import pytest

from support.files import MIB, assert_same_bytes

FILE_SIZE = 4 * MIB
ROUND_COUNT = 100
# The kernel may write the dirty pages on its own a few times.
MAX_WRITTEN_BYTES = 20 * FILE_SIZE

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)


def read_written_bytes(process):
    return int(re.findall(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[0])


@pytest.mark.parametrize("pause_seconds", [2, 0])
def test_msync_of_a_header_writes_only_the_header(cluster, pause_seconds):
    data_node = cluster.get_process("data-0")
    with (cluster.mounts[0] / "file").open("w+b", buffering=0) as file:
        file.truncate(FILE_SIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = 1
            mapping.flush()
            file.truncate(FILE_SIZE + MIB)
            time.sleep(pause_seconds)
            initial_bytes = read_written_bytes(data_node)
            for index in range(1, ROUND_COUNT + 1):
                mapping[:] = bytes([index]) * FILE_SIZE
                mapping.flush(0, mmap.PAGESIZE)
            mapping.flush()
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), bytes([ROUND_COUNT]) * FILE_SIZE + bytes(MIB))
    assert read_written_bytes(data_node) - initial_bytes <= MAX_WRITTEN_BYTES
