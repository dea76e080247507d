"""Nodes and shards that are added, drained and replaced while the cluster is in use."""

import contextlib
import itertools
import json
import shutil
import time

import pytest

from support.campaign import run_checked_load
from support.files import KIB, assert_tree_content, create_tree
from support.waiting import wait_until

CHANGE_TIMEOUT = 90
# Above max_inline_file_size, so that the files are on the data nodes.
FILE_SIZE = 9 * KIB
SHARD_COUNT = 8
FIRST_META_NODES = ["meta-0", "meta-1", "meta-2"]

pytestmark = [
    pytest.mark.timeout(300),
    pytest.mark.cluster_options(shards=SHARD_COUNT, meta_threads=2, leader_balancing_delay="1s"),
]


def run_command(cluster, command, verb, *arguments, **options):
    return cluster.run_firn(command, verb, "--config", cluster.directory / "firn.toml", *arguments, **options)


def add_node(cluster, role, *arguments):
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, role, *arguments, launcher=cluster.launcher)


def list_nodes(cluster):
    """Returns the nodes by name, and the moves in progress."""
    listing = json.loads(run_command(cluster, "node", "list", "--json").stdout)
    return {node["name"]: node for node in listing["nodes"]}, listing["moves"]


def wait_for_nodes(cluster, condition, description):
    """Returns the nodes by name, once nothing moves and they satisfy `condition`."""

    def get_settled_nodes():
        nodes, moves = list_nodes(cluster)
        return nodes if not moves and condition(nodes) else None

    return wait_until(get_settled_nodes, description, CHANGE_TIMEOUT, interval=0.3)


def count_shards(nodes, field):
    return sorted(len(node[field]) for node in nodes.values() if node["role"] == "meta" and node["state"] != "removed")


def retire_node(cluster, name):
    run_command(cluster, "node", "drain", name, "--wait", timeout=CHANGE_TIMEOUT)
    process = cluster.get_process(name)
    if process.pid:
        cluster.kill(process)
    run_command(cluster, "node", "remove", name)
    shutil.rmtree(process.data_dir)


def is_safe_to_stop(cluster, *names):
    result = run_command(cluster, "node", "safe-to-stop", *names, check=False)
    assert result.returncode in (0, 75), result.stderr
    return result.returncode == 0


@pytest.mark.load
def test_added_metadata_node_takes_its_share_under_load(cluster):
    with run_checked_load(cluster):
        add_node(cluster, "meta")
        nodes = wait_for_nodes(cluster, lambda nodes: count_shards(nodes, "led_shards") == [2] * 4, "balanced leaders")
        assert count_shards(nodes, "shards") == [6] * 4
        run_command(cluster, "shard", "add", 4)
        nodes = wait_for_nodes(cluster, lambda nodes: count_shards(nodes, "led_shards") == [3] * 4, "balanced leaders")
        assert count_shards(nodes, "shards") == [9] * 4
    for process in cluster.list_processes("meta"):
        stores = {path.name for path in (cluster.directory / "data" / process.name).glob("shard-*")} - {"shard-0"}
        assert stores == {f"shard-{shard}" for shard in nodes[process.name]["shards"]}


def test_added_shards_hold_files_that_survive_archive_and_restart(cluster):
    run_command(cluster, "shard", "add", 4)

    def create_tree_on_new_shard():
        paths = create_tree(cluster.mounts[:1], f"tree-{time.monotonic_ns()}", 24, FILE_SIZE, files_per_directory=1)
        shards = {(cluster.mounts[0] / path).stat().st_ino >> 48 for path in paths}
        return paths if max(shards) > SHARD_COUNT else None

    paths = wait_until(create_tree_on_new_shard, "a file on an added shard", interval=0.5)
    assert_tree_content(cluster.mounts[1], paths, FILE_SIZE)
    cluster.archive_and_release(cluster.mounts[0])
    cluster.restart_all()
    assert_tree_content(cluster.mounts[1], paths, FILE_SIZE)
    cluster.assert_fsck_passes()


def test_drained_archive_node_is_replaced_by_one_with_space_in_another_domain(stopped_cluster, disk_faults):
    cluster = stopped_cluster
    cluster.start_all(archive_volume_size="1KiB", archive_mount_latency="10ms", archive_seek_time="0s")
    add_node(cluster, "archive", "--domain", "first")
    retire_node(cluster, "archive-1")
    create_tree(cluster.mounts, "tree", 12, FILE_SIZE)
    cluster.archive_and_release(cluster.mounts[0] / "tree")
    for domain in ("first", "second", "third"):
        add_node(cluster, "archive", "--domain", domain)

    def list_archive_nodes():
        return {node["name"]: node for node in cluster.get_status()["nodes"] if node["role"] == "archive"}

    with disk_faults.inject("available", 0, cluster.get_process("archive-4")):
        wait_until(lambda: list_archive_nodes()["archive-4"]["available_bytes"] == 0, "a full node")
        retire_node(cluster, "archive-0")
        copy_counts = {name: node["copy_count"] for name, node in list_archive_nodes().items()}
    assert copy_counts == {"archive-2": 12, "archive-3": 0, "archive-4": 0, "archive-5": 12}
    cluster.assert_fsck_passes()


@pytest.mark.load
def test_original_configuration_works_after_all_metadata_nodes_are_replaced(cluster):
    original_config = cluster.directory / "original.toml"
    shutil.copy(cluster.directory / "firn.toml", original_config)
    with run_checked_load(cluster):
        for name in FIRST_META_NODES:
            add_node(cluster, "meta")
            retire_node(cluster, name)
    status = json.loads(cluster.run_firn("status", "--json", "--config", original_config).stdout)
    assert {shard["leader"] for shard in status["shards"]} <= {"meta-3", "meta-4", "meta-5"}
    cluster.restart_all()
    assert cluster.get_status()["files"] == status["files"] > 0


@pytest.mark.load
@pytest.mark.parametrize("role", ["data", "archive", "mover"])
def test_node_is_replaced_under_load(cluster, role):
    with run_checked_load(cluster):
        add_node(cluster, role)
        retire_node(cluster, f"{role}-0")


def test_moves_resume_after_a_crash_of_all_nodes(cluster):
    paths = create_tree(cluster.mounts, "tree", 200, FILE_SIZE, files_per_directory=10)
    for role in ("data", "meta"):
        add_node(cluster, role)
        run_command(cluster, "node", "drain", f"{role}-0")
    assert list_nodes(cluster)[1]
    cluster.kill_all()
    cluster.start_all()
    retire_node(cluster, "meta-0")
    retire_node(cluster, "data-0")
    assert_tree_content(cluster.mounts[1], paths, FILE_SIZE)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(meta_nodes=4, data_nodes=4, archive_nodes=3, replacement_delay="6s")
def test_dead_nodes_are_replaced_by_spares(cluster):
    resident_paths = create_tree(cluster.mounts, "resident", 100, FILE_SIZE, files_per_directory=10)
    released_paths = create_tree(cluster.mounts, "released", 100, FILE_SIZE, files_per_directory=10)
    cluster.archive_and_release(cluster.mounts[0] / "released")
    roles = ("meta", "data", "archive")
    cluster.kill(*(cluster.get_process(f"{role}-0") for role in roles))
    wait_for_nodes(cluster, lambda nodes: all(nodes[f"{role}-0"]["state"] == "unused" for role in roles), "replacement")
    for role in roles:
        run_command(cluster, "node", "remove", f"{role}-0")
    cluster.assert_fsck_passes()

    # No spare is left, so a second failure changes nothing, and the copies on the other nodes serve.
    cluster.kill(*(cluster.get_process(f"{role}-1") for role in roles))
    time.sleep(8)
    nodes, moves = list_nodes(cluster)
    assert not moves
    assert all(nodes[f"{role}-1"]["state"] == "active" for role in roles)
    assert_tree_content(cluster.mounts[1], resident_paths + released_paths, FILE_SIZE)


def test_replicas_move_to_different_failure_domains(cluster):
    for domain in ("rack-a", "rack-a", "rack-b", "rack-b", "rack-c"):
        add_node(cluster, "meta", "--domain", domain)
    for name in FIRST_META_NODES:
        retire_node(cluster, name)
    nodes = wait_for_nodes(cluster, lambda nodes: count_shards(nodes, "shards") == [4, 4, 4, 4, 8], "a balance")
    for shard in range(1, SHARD_COUNT + 1):
        domains = sorted(node["domain"] for node in nodes.values() if shard in node.get("shards", []))
        assert domains == ["rack-a", "rack-b", "rack-c"]
    wait_until(lambda: is_safe_to_stop(cluster, "meta-3", "meta-4"), "a rack that is safe to stop")
    assert not is_safe_to_stop(cluster, "meta-3", "meta-7")


def test_leadership_returns_after_a_restart(cluster):
    process = cluster.get_process("meta-1")
    cluster.kill(process)
    wait_for_nodes(cluster, lambda nodes: sum(count_shards(nodes, "led_shards")) == SHARD_COUNT, "a failover")
    cluster.start(process)
    wait_for_nodes(cluster, lambda nodes: nodes["meta-1"]["led_shards"] == [2, 5, 8], "the preferred leader")


@pytest.mark.parametrize("role", ["meta", "data", "archive"])
def test_node_is_safe_to_stop_only_while_its_peers_are_healthy(cluster, role):
    first, second = f"{role}-0", f"{role}-1"
    wait_until(lambda: is_safe_to_stop(cluster, first, "mover-0"), "a node that is safe to stop")
    assert not is_safe_to_stop(cluster, first, second)
    process = cluster.get_process(second)
    cluster.kill(process)
    assert f"{second} does not answer" in run_command(cluster, "node", "safe-to-stop", first, check=False).stderr
    cluster.start(process)
    wait_until(lambda: is_safe_to_stop(cluster, first), "a node that is safe to stop")


def test_invalid_changes_are_refused_and_change_nothing(cluster):
    config_text = (cluster.directory / "firn.toml").read_text()
    used_address = cluster.get_process("data-0").address
    for arguments, expected_status, expected_message in [
        (["drain", "meta-0"], 2, "add a node first"),
        (["drain", "data-0"], 2, "add a node first"),
        (["drain", "archive-0"], 2, "add a node first"),
        (["drain", "meta-9"], 2, 'no node is named "meta-9"'),
        (["remove", "data-0"], 1, "drain it first"),
        (["add", "../x", "--role", "meta", "--address", "127.0.0.1:1"], 2, "nodes.name"),
        (["add", "x", "--role", "meta", "--address", "127.0.0.1"], 2, "nodes.address"),
        (["add", "x", "--role", "meta", "--address", used_address], 2, "data-0 has the address"),
        (["add", "data-0", "--role", "meta", "--address", used_address], 2, "exists with role data"),
    ]:
        result = run_command(cluster, "node", *arguments, check=False)
        assert (result.returncode, expected_message in result.stderr) == (expected_status, True), result.stderr

    mount_certificates = cluster.scratch_directory / "mount-certificates"
    mount_certificates.mkdir()
    for name in ("ca.crt", "client.crt", "client.key"):
        shutil.copy(cluster.directory / "certificates" / name, mount_certificates)
    result = run_command(cluster, "shard", "add", 1, "--certificates", mount_certificates, check=False)
    assert (result.returncode, "needs the key of a metadata node" in result.stderr) == (1, True), result.stderr

    assert json.loads(run_command(cluster, "node", "list", "--json").stdout)["version"] == 0
    assert (cluster.directory / "firn.toml").read_text() == config_text


def wait_until_any_two_may_stop(cluster, names):
    wait_until(lambda: all(is_safe_to_stop(cluster, *pair) for pair in itertools.pairwise(names)), "current voters", 60)


@pytest.mark.load
@pytest.mark.cluster_options(meta_replicas=5)
def test_five_voters_serve_while_any_two_metadata_nodes_fail(cluster):
    names = [process.name for process in cluster.list_processes("meta")]
    assert not is_safe_to_stop(cluster, *names[:3])
    with run_checked_load(cluster, call_timeout_ms=5000):
        for index, pair in enumerate(itertools.pairwise([*names, names[0]])):
            wait_until_any_two_may_stop(cluster, names)
            nodes = [cluster.get_process(name) for name in pair]
            with cluster.pause(*nodes) if index % 2 else contextlib.nullcontext():
                if index % 2 == 0:
                    cluster.kill(*nodes)
                # Each shard commits an entry, and the cluster map has a leader.
                for number in range(32):
                    (cluster.mounts[0] / f"{index}-{number}").mkdir()
                cluster.run_firn("upgrade", "status", cluster.mounts[0])
            for node in nodes if index % 2 == 0 else ():
                cluster.wipe(node)
                cluster.start(node)
    assert len(list(cluster.mounts[1].glob("?-*"))) == 5 * 32


@pytest.mark.load
@pytest.mark.cluster_options(meta_nodes=5, feature_level=1)
def test_running_cluster_changes_between_three_and_five_voters(cluster):
    def count_replicas():
        nodes = json.loads(run_command(cluster, "node", "list", "--json").stdout)["nodes"]
        return sum(len(node.get("shards", [])) + node.get("holds_map", False) for node in nodes)

    names = [process.name for process in cluster.list_processes("meta")]
    with run_checked_load(cluster, call_timeout_ms=5000):
        result = run_command(cluster, "shard", "replicas", 5, check=False)
        assert (result.returncode, "needs feature level 2" in result.stderr) == (2, True)
        cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
        cluster.start_all(meta_replicas=5)
        assert count_replicas() == 9 * 5
        assert "5 copies" in run_command(cluster, "node", "drain", names[0], check=False).stderr

        wait_until_any_two_may_stop(cluster, names)
        cluster.kill(*(cluster.get_process(name) for name in names[:2]))
        run_command(cluster, "shard", "replicas", 3)
        assert count_replicas() == 9 * 3
        assert is_safe_to_stop(cluster, names[2])
