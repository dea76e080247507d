"""ENOMEM is documented only for the path to a file system that is mounted inside Firn."""

import errno
import os
import subprocess

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.errors import get_errno
from support.marks import reproduces_open_bug, requires_root
from support.waiting import wait_until


@requires_root
@pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)
@reproduces_open_bug("before Linux 7.3, a lookup in an outage gives ENOMEM if a mount point elsewhere has its name")
def test_lookup_of_the_name_of_an_unrelated_mount_point_gives_no_enomem(stopped_cluster):
    def stat_name(name):
        return get_errno(lambda: os.stat(name, dir_fd=descriptor))

    cluster = stopped_cluster
    # The mount selects this behaviour by the release in uname.
    cluster.launcher = ["setarch", "--uname-2.6"]
    cluster.start_all()
    (mount_point := cluster.mounts[0] / "job/input-data").mkdir(parents=True)
    (cluster.mounts[1] / "other").mkdir()
    script = f"mount -t tmpfs tmpfs {mount_point} && echo && exec sleep infinity"
    assert cluster.spawn("unshare", "--mount", "sh", "-c", script, stdout=subprocess.PIPE).stdout.readline()
    server = cluster.get_process("meta-0")
    descriptor = os.open(cluster.mounts[0] / "other", os.O_RDONLY)
    try:
        # Only a call that starts while the directory's attributes are cached fails in its lookup.
        for index in range(3):
            wait_until(lambda index=index: stat_name(f"absent-{index}") == errno.ENOENT, "a serving shard")
            with cluster.pause(server):
                assert stat_name(mount_point.name) in (errno.EAGAIN, errno.ENOENT)
    finally:
        os.close(descriptor)
