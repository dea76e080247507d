"""A creation that fails with EAGAIN, because its mount is cut off during the call, has no effect."""

import errno
import subprocess
import sys

import pytest

from support import partition
from support.errors import get_errno
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1)]

CREATOR_COUNT = 12
CREATOR = """
import itertools, os, sys
for index in itertools.count():
    path = f"{sys.argv[1]}/{index}"
    try:
        os.mknod(path) if sys.argv[2] == "mknod" else os.close(os.open(path, os.O_CREAT | os.O_EXCL))
    except OSError as error:
        print(index, error.errno)
        break
    if index == 0:
        print("started", flush=True)
"""


@pytest.mark.parametrize("call", ["mknod", "open"])
def test_creation_that_gives_eagain_is_not_applied(stopped_cluster, call):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    creators = {}
    for name in map(str, range(CREATOR_COUNT)):
        directory = cluster.mounts[0] / name
        directory.mkdir()
        command = [sys.executable, "-Ic", CREATOR, directory, call]
        creators[name] = cluster.spawn(*command, stdout=subprocess.PIPE, text=True)
    assert all(creator.stdout.readline() == "started\n" for creator in creators.values())
    with partition.cut_off(cluster, cluster.get_process("mount-0")):
        failures = {name: creator.stdout.readline().split() for name, creator in creators.items()}
    wait_until(lambda: get_errno(cluster.mounts[0].stat) == 0, "the mount reaches its shard again")
    refused_paths = [
        cluster.mounts[1] / name / index for name, (index, number) in failures.items() if int(number) == errno.EAGAIN
    ]
    assert [path for path in refused_paths if path.exists()] == []
