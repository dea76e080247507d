"""A hidden caller's page fault on a released file, on mounts that cannot probe the lock of each inode."""

import contextlib
import os
import subprocess
import sys

import pytest

from support.files import KIB
from support.marks import requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

READ_MAPPING = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.write(1, b"\\n")
os.write(1, mapping[:8])
"""


@pytest.mark.parametrize(
    "trigger",
    [
        "none",
        "read_only_mount",
        "rename_without_capability",
        "truncation",
    ],
)
def test_hidden_page_fault_waits_for_the_restore(stopped_cluster, trigger):
    cluster = stopped_cluster
    cluster.isolates_mounts = True
    if trigger == "rename_without_capability":
        cluster.launcher = ["setpriv", "--bounding-set=-dac_read_search"]
    cluster.start_all()
    paths = [mount / "file" for mount in cluster.mounts]
    content = cluster.create_released_file("file", 64 * KIB)
    if trigger == "read_only_mount":
        subprocess.run(["mount", "--internal-only", "-o", "remount,bind,ro", cluster.mounts[0]], check=True)
    with cluster.pause_archive():
        reader = cluster.spawn(sys.executable, "-c", READ_MAPPING, paths[0], stdout=subprocess.PIPE)
        reader.stdout.readline()
        with contextlib.suppress(subprocess.TimeoutExpired):
            reader.wait(timeout=1)
        if trigger == "rename_without_capability":
            paths[0].rename(paths[0].with_name("renamed"))
        if trigger == "truncation":
            os.truncate(paths[1], 32 * KIB)
            paths[0].stat()
        with contextlib.suppress(subprocess.TimeoutExpired):
            reader.wait(timeout=6)
    assert (reader.stdout.read(), reader.wait()) == (content[:8], 0)
