"""The cluster between the steps of a membership change (docs/operators/maintenance.md)."""

import pytest

from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.recovery import run_operator_command
from support.small_disks import move_to_small_disks
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def write_beyond_one_disk(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 128 * MIB)
    for index in range(32):
        path = cluster.mounts[0] / f"file{index}"
        write_file(path, 4 * MIB)
        cluster.run_firn("hsm", "archive", "--wait", path)


@pytest.mark.cluster_options(data_nodes=4, archive_quiet_time="1s", archive_seek_time="50ms")
def test_policy_frees_space_beside_a_drained_data_node(cluster):
    run_operator_command(cluster, "node", "drain", "data-3", "--wait")
    write_beyond_one_disk(cluster)


@pytest.mark.cluster_options(archive_nodes=1)
def test_first_archive_node_is_safe_to_stop_only_after_its_copies_are_duplicated(cluster):
    cluster.create_released_file("file", 100 * KIB)
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive")

    def is_safe_to_stop():
        return run_operator_command(cluster, "node", "safe-to-stop", "archive-0", check=False).returncode == 0

    wait_until(is_safe_to_stop, "a safe stop of archive-0", 60)
    cluster.kill(cluster.get_process("archive-0"))

    cluster.run_firn("hsm", "restore", "--wait", cluster.mounts[0] / "file", timeout=15)


@pytest.mark.cluster_options(data_nodes=3, archive_quiet_time="1s", archive_seek_time="50ms")
def test_policy_frees_space_with_uneven_failure_domains(cluster):
    initial_nodes = cluster.list_processes("data")
    for domain in ("rack-1", "rack-2", "rack-3", "rack-3"):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data", "--domain", domain)
    for node in initial_nodes:
        run_operator_command(cluster, "node", "drain", node.name, "--wait")
        run_operator_command(cluster, "node", "remove", node.name)
    write_beyond_one_disk(cluster)


@pytest.mark.parametrize("role", ["data", "archive"])
@pytest.mark.cluster_options(data_nodes=4, archive_nodes=3)
def test_fsck_passes_without_a_drained_node(cluster, role):
    cluster.create_released_file("released", 100 * KIB)
    write_file(cluster.mounts[0] / "resident", 100 * KIB)
    run_operator_command(cluster, "node", "drain", f"{role}-0", "--wait")

    cluster.kill(cluster.get_process(f"{role}-0"))

    cluster.run_firn("fsck", cluster.mounts[0])


def test_fsck_passes_beside_an_added_node_that_has_never_started(cluster):
    write_file(cluster.mounts[0] / "resident", 100 * KIB)
    run_operator_command(cluster, "node", "add", "data-9", "--role", "data", "--address", "127.0.0.1:1")
    cluster.expected_down.add("data-9")

    cluster.run_firn("fsck", cluster.mounts[0])
