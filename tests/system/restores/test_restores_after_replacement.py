"""A queued restore can use a copy that has replaced one which it has rejected."""

import concurrent.futures

import pytest

from support.files import KIB
from support.waiting import start_call, wait_until


@pytest.mark.cluster_options(shards=1, movers=1, archive_nodes=3, archive_mount_latency="2s")
@pytest.mark.parametrize("is_queued", [False, True])
def test_restore_reads_the_replacement_of_a_lost_copy(cluster, is_queued):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 16 * KIB)
    first, second = map(cluster.get_process, sorted({v["node"] for v in cluster.list_volumes() if v["copies"]}))
    # While the second node is down, the scheduler tries the first, which cannot rebuild its copy.
    cluster.kill(second)
    cluster.kill(first)
    cluster.wipe(first)
    first = cluster.start(first)
    mover = cluster.get_process("mover-0")
    if is_queued:
        cluster.run_firn("hsm", "restore", path)
        wait_until(lambda: "cannot read the copy" in cluster.read_logs()["mover-0"], "the rejection", 30)
    # The stopped mover stands for a long queue of restores.
    cluster.kill(first)
    cluster.kill(mover)
    second = cluster.start(second)
    cluster.run_firn("node", "drain", "--config", cluster.directory / "firn.toml", first.name, "--wait")
    cluster.kill(second)
    cluster.start(mover)
    reader = start_call(path.read_bytes)
    if not concurrent.futures.wait([reader], 60).done:
        cluster.run_firn("hsm", "cancel", path)
    assert reader.result() == content
