"""POSIX_FADV_WILLNEED on a released file, whose page fills arrive while the thread runs unrelated code."""

import mmap
import subprocess
import sys
import time

import pytest

from support.files import MIB, write_file
from support.marks import requires_root

ADVISE = """
import mmap, os, sys
released = os.open(sys.argv[1], os.O_RDONLY)
resident = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_READ)
content = bytes(2**20)
os.posix_fadvise(released, 0, int(sys.argv[3]), os.POSIX_FADV_WILLNEED)
"""

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1),
    pytest.mark.parametrize("page_count", [16, 1]),
]


def spawn_program(cluster, page_count, statement):
    paths = [cluster.mounts[1] / name for name in ("released", "resident")]
    length = page_count * mmap.PAGESIZE
    return cluster.spawn(sys.executable, "-c", ADVISE + statement, *paths, length, stdout=subprocess.PIPE)


@pytest.fixture(autouse=True)
def create_files(cluster):
    cluster.create_released_file("released", 2 * MIB)
    write_file(cluster.mounts[0] / "resident", 2 * MIB)


def test_resident_mapping_is_readable_after_the_advice(cluster, page_count):
    with cluster.pause_archive():
        assert spawn_program(cluster, page_count, "resident.read()").wait(timeout=15) == 0


def test_write_to_a_pipe_is_whole_after_the_advice(cluster, page_count):
    program = spawn_program(cluster, page_count, "os.write(1, content)")
    time.sleep(1)
    assert len(program.communicate(timeout=20)[0]) == MIB
