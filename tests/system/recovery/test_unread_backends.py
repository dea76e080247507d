"""A start of all nodes on empty disks, while the archive nodes cannot yet read their back ends."""

import pytest

from recovery.test_backup import create_backup, restore_backup
from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.files import KIB, assert_same_bytes
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(meta_nodes=1, shards=1, movers=1, mounts=1, archive_nodes=1)]


def test_empty_shard_waits_for_the_back_end_and_then_halts(cluster, backend):
    create_backup(cluster)
    content = cluster.create_released_file("file", 100 * KIB)
    cluster.stop_all()
    servers = [server for role in ("data", "meta", "archive") for server in cluster.list_processes(role)]
    for server in servers:
        cluster.wipe(server)

    def get_status():
        return cluster.run_firn("status", "--config", cluster.directory / "firn.toml", check=False)

    with backend.hold_downloads(*backend.list_objects("archive-0")):
        for server in servers:
            cluster.start(server)
        wait_until(lambda: "has read its back end" in cluster.read_logs()["meta-0"], "the shard's wait", 60, 0.5)
        assert get_status().returncode != 0
    wait_until(lambda: "halted" in get_status().stdout.lower(), "the halt", 60, 0.5)

    restore_backup(cluster)
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
