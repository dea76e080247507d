"""`firn maintenance`: windows, the limit for rebuilds, and releases while an archive node is down."""

import json
import time

import pytest

from support.archive_nodes import run_node_command
from support.backends import attach_backend, list_volume_objects
from support.campaign import run_checked_load
from support.files import KIB, MIB, assert_same_bytes, assert_tree_content, create_tree, write_file
from support.marks import requires_root
from support.users import OTHER_USER
from support.waiting import wait_until

DEFAULTS = {"windows": [], "rebuild_bandwidth": 0, "degraded_release": False}

pytestmark = pytest.mark.cluster_options(shards=2)


def run_maintenance(cluster, *arguments, **options):
    return cluster.run_firn("maintenance", *arguments, cluster.mounts[0], **options)


def list_nodes(cluster):
    return {node["name"]: node for node in json.loads(run_node_command(cluster, "list", "--json").stdout)["nodes"]}


def wait_for_state(cluster, name, state):
    wait_until(lambda: list_nodes(cluster)[name]["state"] == state, f"state {state} of {name}", timeout=90)


def list_moves(cluster):
    return json.loads(run_node_command(cluster, "list", "--json").stdout)["moves"]


def wait_until_settled(cluster):
    wait_until(lambda: not list_moves(cluster), "the end of all moves", timeout=90)


@pytest.mark.load
@pytest.mark.timeout(400)
@pytest.mark.cluster_options(data_nodes=4, replacement_delay="6s")
def test_domain_is_replaced_only_after_its_window(cluster):
    for role, name in (("meta", "meta-3"), ("data", "data-4")):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, role, "--domain", "rack")
        wait_for_state(cluster, name, "active")
    wait_until_settled(cluster)
    with run_checked_load(cluster, call_timeout_ms=5000):
        assert "rack is not replaced" in run_maintenance(cluster, "start", "--domain", "rack", "--for", "1h").stdout
        assert [window["domain"] for window in cluster.get_status()["maintenance"]["windows"]] == ["rack"]
        shards = list_nodes(cluster)["meta-3"]["shards"]
        rack = [cluster.get_process(name) for name in ("meta-3", "data-4")]
        cluster.kill(*rack)
        # A node outside the domain that fails later shows that replacement_delay has passed.
        cluster.kill(control := cluster.get_process("data-0"))
        moves = wait_until(lambda: list_moves(cluster), "a replacement")
        assert moves == ["chunks move to data-1, data-2, data-3, data-4"]
        assert list_nodes(cluster)["meta-3"]["shards"] == shards

        run_maintenance(cluster, "stop", "--domain", "rack")
        for node in rack:
            wait_for_state(cluster, node.name, "unused")
        for node in [*rack, control]:
            cluster.start(node)
        wait_for_state(cluster, "data-4", "active")
        wait_until_settled(cluster)


@pytest.mark.cluster_options(data_nodes=4, replacement_delay="1s")
def test_window_survives_a_restart_and_ends_by_itself(cluster):
    config = cluster.directory / "firn.toml"
    cluster.run_firn("maintenance", "start", "--domain", "data-0", "--for", "1h", "--config", config)
    cluster.restart_all()
    assert "data-0 is not replaced" in cluster.run_firn("status", cluster.mounts[0]).stdout
    cluster.kill(cluster.get_process("data-0"))
    run_maintenance(cluster, "start", "--domain", "data-0", "--for", "1s")
    wait_for_state(cluster, "data-0", "unused")
    assert cluster.get_status()["maintenance"] == DEFAULTS


@pytest.mark.parametrize("role", ["data", "archive"])
def test_rebuild_keeps_to_the_bandwidth_until_the_limit_is_lifted(cluster, role):
    file_count, bandwidth = 80, 64 * KIB
    paths = create_tree(cluster.mounts, "tree", file_count, 2 * bandwidth)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "tree")
    run_maintenance(cluster, "set", "--rebuild-bandwidth", "64KiB")
    node = cluster.get_process(f"{role}-0")
    cluster.kill(node)
    cluster.wipe(node)
    start_time = time.monotonic()
    cluster.start(node)

    def count_items():
        status = next(each for each in cluster.get_status()["nodes"] if each["name"] == node.name)
        return status.get("chunk_count" if role == "data" else "copy_count", 0)

    item_count = wait_until(lambda: (count := count_items()) >= 3 and count, "a rebuild", timeout=60)
    assert item_count <= 2 + (time.monotonic() - start_time) / 2
    run_maintenance(cluster, "set", "--rebuild-bandwidth", "0")
    wait_until(lambda: count_items() == file_count, "the end of the rebuild")
    assert_tree_content(cluster.mounts[1], paths, 2 * bandwidth)
    cluster.assert_fsck_passes()


def test_degraded_release_needs_the_switch_and_the_reachable_copy(cluster):
    def release(path):
        return cluster.run_firn("hsm", "release", path, check=False).returncode

    intact, lost = cluster.mounts[0] / "intact", cluster.mounts[0] / "lost"
    contents = {path: write_file(path, 100 * KIB) for path in (intact, lost)}
    cluster.run_firn("hsm", "archive", "--wait", intact, lost)
    down_node, live_node = cluster.list_processes("archive")
    cluster.kill(down_node)
    assert release(intact) == 75
    run_maintenance(cluster, "set", "--degraded-release", "on")
    assert cluster.get_status()["maintenance"]["degraded_release"]
    wait_until(lambda: release(intact) == 0, "a release")
    assert cluster.get_state(intact)["released"]
    assert_same_bytes((cluster.mounts[1] / "intact").read_bytes(), contents[intact])

    cluster.kill(live_node)
    assert release(lost) == 75
    cluster.wipe(live_node)
    cluster.start(live_node)
    assert release(lost) == 75
    assert not cluster.get_state(lost)["released"]
    cluster.start(down_node)
    cluster.assert_fsck_passes()


def test_degraded_release_needs_the_copy_in_the_reachable_back_end(stopped_cluster):
    def release(name):
        return cluster.run_firn("hsm", "release", cluster.mounts[0] / name, check=False).returncode

    cluster = stopped_cluster
    with attach_backend(cluster, "command") as backend:
        cluster.start_all()
        contents = {name: write_file(cluster.mounts[0] / name, 100 * KIB) for name in ("intact", "lost")}
        cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
        cluster.wait_until_stored()
        cluster.restart_all()  # A spool that still had the volume, or had recalled it, would upload it again.
        down_node, live_node = cluster.list_processes("archive")
        cluster.kill(down_node)
        run_maintenance(cluster, "set", "--degraded-release", "on")
        wait_until(lambda: release("intact") == 0, "a release")

        for name in list_volume_objects(backend, live_node.name):
            backend.remove_object(live_node.name, name)
        assert release("lost") != 0
        assert not cluster.get_state(cluster.mounts[0] / "lost")["released"]
        cluster.start(down_node)
        assert {name: (cluster.mounts[1] / name).read_bytes() for name in contents} == contents


@pytest.mark.timeout(240)
@pytest.mark.cluster_options(fast_tier_capacity="32MiB", restore_grace_time="0s")
def test_policy_frees_space_for_writers_while_an_archive_node_is_down(cluster):
    old_paths = create_tree(cluster.mounts, "old", 24, MIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "old")
    node = cluster.get_process("archive-0")
    cluster.kill(node)
    new_paths = create_tree(cluster.mounts, "new", 5, MIB)

    def count_released():
        return sum(state["released"] for state in cluster.list_states("-r", cluster.mounts[0] / "old"))

    assert count_released() == 0
    run_maintenance(cluster, "set", "--degraded-release", "on")
    wait_until(lambda: count_released() > 0, "releases by the policy")
    new_paths += create_tree(cluster.mounts[:1], "newer", 12, MIB)
    assert_tree_content(cluster.mounts[1], new_paths + old_paths[:4], MIB)
    cluster.start(node)
    cluster.assert_fsck_passes()


@requires_root
def test_bad_requests_change_nothing(shared_cluster, run_firn_as):
    for arguments, message in [
        (["start", "--domain", "rack-9", "--for", "1h"], 'no failure domain is named "rack-9"'),
        (["start", "--domain", "", "--for", "1h"], "no failure domain"),
        (["start", "--domain", "data-0", "--for", "soon"], "--for"),
        (["start", "--domain", "data-0", "--for", "0s"], "must be above 0"),
        (["start", "--domain", "data-0", "--for", "400d"], "at most 365d"),
        (["start", "--domain", "data-0"], "--for is required"),
        (["stop", "--domain", "rack-9"], "no failure domain"),
        (["set"], "give --rebuild-bandwidth or --degraded-release"),
        (["set", "--rebuild-bandwidth", "fast"], "--rebuild-bandwidth"),
        (["set", "--degraded-release", "on", "--rebuild-bandwidth", "100"], "at least 64KiB"),
        (["set", "--degraded-release", "maybe"], "--degraded-release"),
    ]:
        result = run_maintenance(shared_cluster, *arguments, check=False)
        assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    result = run_firn_as(OTHER_USER, "maintenance", "set", "--degraded-release", "on", shared_cluster.mounts[0])
    assert (result.returncode, "only root" in result.stderr) == (1, True), result.stderr
    assert shared_cluster.get_status()["maintenance"] == DEFAULTS
