"""A call during a short restart of all metadata nodes, while another mount is dead."""

import os
import time

import pytest

from support.waiting import start_blocking_call


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
def test_call_outlasts_a_short_restart_beside_a_dead_mount(cluster):
    for index, mount in enumerate(cluster.mounts):
        (mount / f"file-{index}").touch()
    server = cluster.get_process("meta-0")
    cluster.kill(cluster.get_process("mount-1"), server)
    call = start_blocking_call((cluster.mounts[0] / "directory").mkdir)
    time.sleep(3)
    cluster.start(server)
    assert call.exception(timeout=30) is None


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
def test_calls_on_cached_inodes_outlast_a_short_restart_beside_a_dead_mount(cluster):
    """No lookup precedes these calls."""
    calls = [
        lambda descriptor: os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY)),
        lambda descriptor: os.utime(descriptor, (1, 1)),
        lambda descriptor: os.setxattr(descriptor, "user.name", b"value"),
    ]
    names = [f"file-{index}" for index in range(len(calls))]
    for name in names:
        (cluster.mounts[1] / name).touch()
    descriptors = [os.open(cluster.mounts[0] / name, os.O_RDONLY) for name in names]
    for descriptor in descriptors:
        os.fstat(descriptor)
    server = cluster.get_process("meta-0")
    cluster.kill(cluster.get_process("mount-1"), server)
    futures = [start_blocking_call(*pair) for pair in zip(calls, descriptors, strict=True)]
    time.sleep(3)
    cluster.start(server)
    errors = [future.exception(timeout=30) for future in futures]
    for descriptor in descriptors:
        os.close(descriptor)
    assert errors == [None] * len(calls)
