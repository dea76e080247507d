"""Calls succeed while two of four or more data nodes are down, and the others span two failure domains."""

import mmap
import os
import re
import shutil
import time

import pytest

from support.commands import assert_readable
from support.errors import get_errno
from support.files import MIB, write_file
from support.marks import reproduces_open_bug
from support.user_load import assert_calls_succeed
from support.waiting import map_in_parallel, start_call

pytestmark = pytest.mark.cluster_options(shards=2)


@pytest.mark.cluster_options(data_nodes=6)
@reproduces_open_bug("with two racks and two nodes of one down, some chunks have no write quorum", is_slow=True)
def test_restore_ends_while_two_nodes_of_one_rack_are_down(cluster):
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "data")
    config = cluster.directory / "firn.toml"
    pattern = re.compile(r'^name = "data-(\d)"$', re.MULTILINE)
    config.write_text(
        pattern.sub(lambda match: f'{match[0]}\ndomain = "rack-{int(match[1]) // 3}"', config.read_text())
    )
    cluster.start_all()
    content = cluster.create_released_file("file", 255 * MIB)

    cluster.kill(cluster.get_process("data-3"), cluster.get_process("data-4"))

    assert_readable(cluster, cluster.mounts[1] / "file", content, 100)


@pytest.mark.cluster_options(data_nodes=4)
@reproduces_open_bug(
    "with two of four nodes silent, a read that overlaps an overwrite takes 20 s or fails", is_slow=True
)
def test_reads_beside_overwrites_succeed_while_two_of_four_nodes_are_silent(cluster):
    def overwrite_file(name):
        with (cluster.mounts[0] / name).open("r+b", buffering=0) as file:
            while time.monotonic() < end_time:
                os.pwrite(file.fileno(), bytes(size), 0)
                os.fsync(file.fileno())
                time.sleep(0.2)

    def read_file(name):
        descriptor, buffer = os.open(cluster.mounts[1] / name, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, size)
        try:
            assert_calls_succeed(lambda _: os.preadv(descriptor, [buffer], 0), seconds)
        finally:
            get_errno(os.close, descriptor)

    names, size, seconds = list("abcdefgh"), 2 * MIB, 60
    for name in names:
        write_file(cluster.mounts[0] / name, size)

    with cluster.pause(*cluster.list_processes("data")[:2]):
        end_time = time.monotonic() + seconds
        writers = start_call(map_in_parallel, overwrite_file, names)
        map_in_parallel(read_file, names)
        writers.result()
