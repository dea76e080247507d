"""Rolling upgrades. `firn-next` is `firn` with one more feature level, which raises every version."""

import json
import os
import shutil
import signal
import tomllib
from pathlib import Path

import pytest

from support.campaign import run_checked_load
from support.files import MIB, write_file
from support.marks import requires_root
from support.processes import has_exited
from support.waiting import wait_until

OLD, NEW = "firn", "firn-next"
SMALL_CLUSTER = {"shards": 2, "data_nodes": 1, "archive_nodes": 1, "movers": 1, "mounts": 1, "meta_threads": 1}


def run_with(cluster, executable_name, *arguments, **options):
    cluster.executable_name = executable_name
    return cluster.run_firn(*arguments, **options)


def get_upgrade_status(cluster):
    return json.loads(cluster.run_firn("upgrade", "status", "--json", cluster.mounts[0]).stdout)


def list_client_levels(cluster):
    return [client["highest_level"] for client in get_upgrade_status(cluster)["clients"]]


def list_nodes(cluster):
    return [process for process in cluster.list_processes() if process.role != "mount"]


def restart_nodes(cluster, executable_name, nodes):
    for node in nodes:
        run_with(cluster, executable_name, "cluster", "restart", "--dir", cluster.directory, node.name)
        assert Path(os.readlink(f"/proc/{cluster.get_process(node.name).pid}/exe")).name == executable_name


def stop_mount(cluster, mount):
    cluster.expected_down.add(mount.name)
    os.kill(mount.pid, signal.SIGTERM)
    wait_until(lambda: has_exited(mount.pid), f"exit of {mount.name}")


def upgrade_mounts(cluster):
    cluster.executable_name = NEW
    for mount in cluster.list_processes("mount"):
        cluster.restart(mount)


def read_stamps(cluster):
    """Returns the set of the nodes' format versions with their required levels."""
    stamps = [tomllib.loads(path.read_text()) for path in cluster.directory.glob("data/*/identity.toml")]
    return {(int(stamp["format_version"]), int(stamp["required_feature_level"])) for stamp in stamps}


def read_tree(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def assert_fails(result, exit_status, message):
    assert (result.returncode, message in result.stderr) == (exit_status, True), result.stderr


@pytest.mark.load
@pytest.mark.timeout(400)
def test_upgrade_downgrade_and_finalization_under_load_cause_no_error(cluster):
    level = get_upgrade_status(cluster)["feature_level"]
    (stamp,) = read_stamps(cluster)
    nodes = list_nodes(cluster)
    with run_checked_load(cluster, call_timeout_ms=5000):
        upgrade_mounts(cluster)
        restart_nodes(cluster, NEW, nodes)
        status = get_upgrade_status(cluster)
        assert (status["feature_level"], status["highest_common_level"]) == (level, level + 1)
        assert read_stamps(cluster) == {stamp}

        # The old program would abort at a log entry of the new level.
        restart_nodes(cluster, OLD, nodes)
        assert_fails(cluster.run_firn("upgrade", "finalize", cluster.mounts[0], check=False), 1, "meta-0")

        restart_nodes(cluster, NEW, nodes)
        cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
        assert read_stamps(cluster) == {(stamp[0] + 1, level + 1)}
        assert get_upgrade_status(cluster)["feature_level"] == level + 1
        restart_nodes(cluster, NEW, cluster.list_processes("meta"))


@pytest.mark.cluster_options(**SMALL_CLUSTER)
def test_finalization_waits_for_each_node_and_connected_mount(cluster):
    def finalize():
        return cluster.run_firn("upgrade", "finalize", cluster.mounts[0], check=False)

    level = get_upgrade_status(cluster)["feature_level"]
    stamps = read_stamps(cluster)
    with (cluster.mounts[0] / "open").open("wb"):
        restart_nodes(cluster, NEW, list_nodes(cluster))
        status = get_upgrade_status(cluster)
        assert {node["highest_level"] for node in status["nodes"]} == {level + 1}
        assert list_client_levels(cluster) == [level]
        assert_fails(finalize(), 1, str(cluster.mounts[0]))
        for executable_name, client_level in ((NEW, level + 1), (OLD, level), (NEW, level + 1)):
            cluster.executable_name = executable_name
            cluster.restart(cluster.get_process("mount-0"))
            wait_until(lambda expected=[client_level]: list_client_levels(cluster) == expected, "the mount's level")

    mover = cluster.get_process("mover-0")
    cluster.kill(mover)
    assert_fails(finalize(), 75, "no report from mover-0")
    assert (get_upgrade_status(cluster)["highest_common_level"], read_stamps(cluster)) == (level, stamps)

    cluster.start(mover)
    assert finalize().returncode == finalize().returncode == 0
    cluster.restart_all()
    assert get_upgrade_status(cluster)["feature_level"] == level + 1


@pytest.mark.cluster_options(**SMALL_CLUSTER)
def test_finalization_sees_a_mount_that_was_never_used(cluster):
    config = ("--config", cluster.directory / "firn.toml")

    def list_clients():
        return json.loads(cluster.run_firn("upgrade", "status", "--json", *config).stdout)["clients"]

    restart_nodes(cluster, NEW, list_nodes(cluster))
    stop_mount(cluster, cluster.get_process("mount-0"))
    wait_until(lambda: not list_clients(), "the end of the earlier sessions")
    # `cluster start` would use the mount.
    run_mount = (cluster.binary_directory / OLD, "mount", *config, cluster.mounts[0])
    mount = cluster.spawn(*run_mount)
    wait_until(list_clients, "the session of the mount", timeout=20)
    assert_fails(cluster.run_firn("upgrade", "finalize", *config, check=False), 1, str(cluster.mounts[0]))
    mount.terminate()
    assert mount.wait(30) == 0


@pytest.mark.cluster_options(**SMALL_CLUSTER)
def test_older_program_is_refused_after_finalization_and_changes_nothing(cluster):
    content = write_file(cluster.mounts[0] / "file", MIB)
    old_directory = cluster.take_snapshot(cluster.get_process("meta-1"))
    upgrade_mounts(cluster)
    restart_nodes(cluster, NEW, list_nodes(cluster))
    cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
    refusal = f"needs feature level {get_upgrade_status(cluster)['feature_level']}"
    config = ("--config", cluster.directory / "firn.toml")

    def assert_refused(*arguments):
        assert_fails(run_with(cluster, OLD, *arguments, check=False, timeout=30), 1, refusal)
        cluster.executable_name = NEW

    processes = [(process.name, process.pid) for process in cluster.list_processes()]
    assert_refused("cluster", "restart", "--dir", cluster.directory, "meta-0")
    assert_refused("cluster", "up", "--dir", cluster.directory, "--purge-delay", "1h")
    assert_refused("mount", *config, cluster.scratch_directory)
    assert [(process.name, process.pid) for process in cluster.list_processes()] == processes

    node = cluster.get_process("meta-1")
    cluster.kill(node)
    files = read_tree(old_directory)
    assert_refused("meta", *config, "--name", node.name, "--data-dir", old_directory)
    assert read_tree(old_directory) == files
    cluster.roll_back(node, old_directory)
    cluster.start(node)
    wait_until(lambda: len(read_stamps(cluster)) == 1, "the level in the old directory")

    cluster.stop_all()
    files = read_tree(node.data_dir)
    assert_refused("meta", *config, "--name", node.name, "--data-dir", node.data_dir)
    assert read_tree(node.data_dir) == files
    cluster.start_all()
    assert (cluster.mounts[0] / "file").read_bytes() == content


@pytest.mark.cluster_options(**SMALL_CLUSTER)
def test_backup_of_a_higher_level_is_restored_only_at_that_level(cluster):
    backup_directory = cluster.scratch_directory / "backup"
    backup_arguments = ("--config", cluster.directory / "firn.toml", backup_directory)
    upgrade_mounts(cluster)
    restart_nodes(cluster, NEW, list_nodes(cluster))
    cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
    (cluster.mounts[0] / "file").write_bytes(b"inline")
    cluster.run_firn("backup", "create", *backup_arguments)
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "data")
    cluster.start_all(mounts=0)

    assert_fails(run_with(cluster, OLD, "backup", "restore", *backup_arguments, check=False), 1, "newer release")
    assert_fails(run_with(cluster, NEW, "backup", "restore", *backup_arguments, check=False), 1, "upgrade finalize")
    cluster.run_firn("upgrade", "finalize", *backup_arguments[:2])
    cluster.run_firn("backup", "restore", *backup_arguments)
    cluster.start_all(mounts=1)
    assert (cluster.mounts[0] / "file").read_bytes() == b"inline"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--feature-level 0", "--feature-level"),
        ("--feature-level 99", "supports levels from 1 to"),
        ("--meta-replicas 4", "must be 3 or 5"),
        ("--meta-replicas 5 --meta-nodes 4", "the cluster has 4"),
        ("--meta-replicas 5 --feature-level 1", "needs feature level 2"),
    ],
)
def test_invalid_level_or_replica_count_creates_nothing(stopped_cluster, options, message):
    arguments = ("cluster", "up", "--dir", stopped_cluster.directory, *options.split())
    assert_fails(stopped_cluster.run_firn(*arguments, check=False), 2, message)
    assert not stopped_cluster.directory.exists()


@requires_root
@pytest.mark.cluster_options(**SMALL_CLUSTER, feature_level=1)
def test_finalization_beside_an_old_process_reports_the_level_that_it_has_reached(cluster):
    level = get_upgrade_status(cluster)["highest_common_level"]
    restart_nodes(cluster, NEW, cluster.list_processes("mover"))
    result = cluster.run_firn("upgrade", "finalize", cluster.mounts[0], check=False)
    assert get_upgrade_status(cluster)["feature_level"] == level
    assert_fails(result, 1, f"the cluster is now at feature level {level}, and cannot go higher")


@requires_root
@pytest.mark.cluster_options(**SMALL_CLUSTER, feature_level=1)
def test_only_finalization_by_root_raises_the_level(cluster):
    result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, "--feature-level", 2, check=False)
    assert_fails(result, 2, "firn upgrade finalize")
    # The capability only lets that user reach the executable.
    launcher = ["setpriv", "--reuid=1234", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    result = cluster.run_firn("upgrade", "finalize", cluster.mounts[0], launcher=launcher, check=False)
    assert_fails(result, 1, "only root")
    assert get_upgrade_status(cluster)["feature_level"] == 1

    cluster.stop_all()
    config = cluster.directory / "firn.toml"
    config.write_text(config.read_text().replace("feature_level = 1", "feature_level = 2"))
    assert_fails(cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False), 1, 'feature_level "1"')
