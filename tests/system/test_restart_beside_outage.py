"""A call during a short restart of all metadata nodes, while another mount is dead."""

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
