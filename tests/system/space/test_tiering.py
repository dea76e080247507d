"""The tiering policy and the commands that steer and show it (docs/operators/policies.md)."""

import contextlib
import errno
import json
import os
import threading
import time

import pytest

from support.errors import raises_errno
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.users import GROUP_MEMBER, OTHER_USER, OWNER
from support.waiting import map_in_parallel, wait_until

SMALL_TIER = {"fast_tier_capacity": "32MiB", "archive_quiet_time": "300ms", "restore_grace_time": "1s"}


def list_names(cluster, directory, field):
    return sorted(state["path"].rsplit("/", 1)[1] for state in cluster.list_states("-r", directory) if state[field])


def parse_lines(result):
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


@pytest.mark.timeout(240)
@pytest.mark.cluster_options(fast_tier_capacity="128MiB", restore_grace_time="1s")
def test_three_times_the_capacity_passes_through_without_a_manual_step(cluster):
    capacity, file_size = 128 * MIB, 4 * MIB
    names = [f"run{index % 3}/tas_{index:03}.nc" for index in range(3 * capacity // file_size)]
    for name in names:
        (cluster.mounts[0] / name).parent.mkdir(exist_ok=True)
        write_file(cluster.mounts[0] / name, file_size, seed=name)
    resident_sizes = [state["size"] for state in cluster.list_states("-r", cluster.mounts[0]) if not state["released"]]
    assert sum(resident_sizes) <= capacity

    def check_file(name):
        assert_same_bytes((cluster.mounts[1] / name).read_bytes(), make_content(name, file_size), name)

    map_in_parallel(check_file, names, thread_count=4)
    assert cluster.wait_until_idle()["restores_failed"] == 0
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] <= 3 * capacity, "freed chunks", timeout=60)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(archive_quiet_time="3s")
def test_file_is_archived_after_its_quiet_time_and_stays_resident(cluster):
    root = cluster.mounts[0]
    (root / "scratch").mkdir()
    cluster.run_firn("hsm", "set", "--noarchive", root / "scratch")
    (root / "scratch/below").mkdir()
    write_file(root / "scratch/below/excluded", MIB)
    (root / "empty").touch()
    start_time = time.monotonic()
    write_file(root / "file", MIB)
    wait_until(lambda: cluster.get_state(root / "file")["archived"], "the archive")
    assert time.monotonic() - start_time >= 3
    assert list_names(cluster, root, "archived") == ["file"]
    assert list_names(cluster, root, "released") == []
    assert cluster.run_firn("hsm", "flags", root / "scratch/below").stdout.split()[0] == "noarchive"

    cluster.run_firn("hsm", "clear", "--noarchive", "-r", root / "scratch")
    wait_until(lambda: list_names(cluster, root, "archived") == ["excluded", "file"], "the second archive")


@pytest.mark.cluster_options(**SMALL_TIER | {"restore_grace_time": "10m"})
def test_least_recently_used_files_are_released_down_to_the_low_watermark(cluster):
    root = cluster.mounts[0]
    write_file(root / "tiny", 10 * KIB)
    for name in ("pinned", "flagged", "open", "restored", "reread"):
        write_file(root / name, 2 * MIB)
    cluster.run_firn("hsm", "restore", "--pin", "1h", root / "pinned")
    cluster.run_firn("hsm", "set", "--norelease", root / "flagged")
    cluster.archive_and_release(root / "restored")
    cluster.run_firn("hsm", "restore", "--wait", root / "restored")
    with (cluster.mounts[1] / "open").open("rb"):
        for index in range(8):
            (root / f"directory{index}").mkdir()
            write_file(root / f"directory{index}/old{index}", 2 * MIB)
        wait_until(lambda: len(list_names(cluster, root, "archived")) == 14, "the archives")
        assert list_names(cluster, root, "released") == []
        (cluster.mounts[1] / "reread").read_bytes()
        write_file(root / "new", 2 * MIB)
        # 28 MiB are above 85% of 32 MiB, and 22 MiB are below 70%.
        wait_until(lambda: len(list_names(cluster, root, "released")) >= 3, "the releases")
        time.sleep(2)
        assert list_names(cluster, root, "released") == ["old0", "old1", "old2"]


@pytest.mark.cluster_options(**SMALL_TIER | {"fast_tier_capacity": "8MiB"})
def test_full_tier_fails_writes_and_restores_until_space_can_be_freed(cluster):
    root = cluster.mounts[0]
    content = cluster.create_released_file("stub", 4 * MIB)
    write_file(root / "pinned", 6 * MIB)
    cluster.run_firn("hsm", "set", "--norelease", root / "pinned")
    with raises_errno(errno.ENOSPC):
        (root / "stub").read_bytes()
    state = cluster.get_state(root / "stub")
    assert (state["action"], state["status"], state["released"]) == ("none", "failed", True)
    assert "space" in state["last_error"]
    with raises_errno(errno.ENOSPC):
        write_file(root / "too_large", 4 * MIB)
    (root / "too_large").unlink()

    cluster.run_firn("hsm", "clear", "--norelease", root / "pinned")
    cluster.run_firn("hsm", "restore", "--wait", root / "stub")
    assert_same_bytes((root / "stub").read_bytes(), content)
    assert cluster.get_state(root / "stub")["status"] == "none"


@pytest.mark.cluster_options(**SMALL_TIER | {"fast_tier_capacity": "8MiB"})
def test_writer_gets_enospc_instead_of_waiting_for_a_paused_archive(cluster):
    def fill_tier():
        for index in range(12):
            start_time = time.monotonic()
            write_file(cluster.mounts[0] / f"file{index}", MIB)
            assert time.monotonic() - start_time < 10

    with cluster.pause_archive(), raises_errno(errno.ENOSPC):
        fill_tier()
    wait_until(lambda: len(list_names(cluster, cluster.mounts[0], "released")) >= 3, "releases")


@pytest.mark.cluster_options(fast_tier_capacity="16MiB", archive_mount_latency="2s")
def test_writer_waits_for_space_that_archives_are_freeing(cluster):
    # Even at the minimum rate, the writers fill the tier before the first volume is mounted.
    def write_files(writer_index):
        for index in range(3):
            write_file(cluster.mounts[writer_index % 2] / f"file{writer_index}_{index}", 3 * MIB)

    map_in_parallel(write_files, range(4), thread_count=4)
    assert cluster.get_status()["fast_tier"]["resident_bytes"] <= 16 * MIB


@pytest.mark.cluster_options(fast_tier_capacity="16MiB")
@pytest.mark.parametrize("directory_count", [1, 12])
def test_concurrent_commits_stay_within_the_capacity(cluster, disk_faults, directory_count):
    paths = [cluster.mounts[index % 2] / f"{index % directory_count}/file{index}" for index in range(12)]
    cluster.run_firn("hsm", "set", "--noarchive", cluster.mounts[0])
    for path in paths:
        path.parent.mkdir(exist_ok=True)  # The directories are on several shards.
    barrier = threading.Barrier(len(paths))

    def write_and_sync(path):
        with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
            file.write(make_content(path.name, 3 * MIB))
            barrier.wait(30)
            os.fsync(file.fileno())

    with disk_faults.inject("slow_sync", 100, *cluster.list_processes("meta")):
        map_in_parallel(write_and_sync, paths, thread_count=len(paths))
    assert cluster.get_status()["fast_tier"]["resident_bytes"] == 15 * MIB


def test_full_archive_nodes_leave_new_copies_to_added_ones(cluster, disk_faults):
    full_nodes = cluster.list_processes("archive")
    write_file(cluster.mounts[0] / "file", MIB)
    with disk_faults.inject("available", 0, *full_nodes):
        result = cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "file", check=False)
        assert (result.returncode, "No space left" in result.stderr) == (1, True)
        fid = cluster.get_state(cluster.mounts[0] / "file")["fid"]
        assert f"the archive of FID {fid:#x} has failed" in "".join(cluster.read_logs().values())
        for _ in range(2):
            cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive")
        cluster.archive_and_release(cluster.mounts[0] / "file")
    assert [node["copy_count"] for node in cluster.get_status()["nodes"] if node["role"] == "archive"] == [0, 0, 1, 1]


@pytest.mark.cluster_options(fast_tier_capacity="16MiB")
def test_pins_are_limited_attributed_and_removable(cluster, run_firn_as):
    root = cluster.mounts[0]
    trees = [root / f"tree{index}" for index in range(3)]
    for tree in trees:
        for index in range(6):  # The directories are on several shards.
            (tree / str(index)).mkdir(parents=True)
            write_file(tree / f"{index}/file", MIB)
        cluster.archive_and_release(tree)

    def pin_tree(user, tree):
        return run_firn_as(user, "hsm", "restore", "-r", "--wait", "--pin", "3d", tree)

    def get_pinned_sizes():
        return {pin["uid"]: pin["bytes"] for pin in cluster.get_status()["fast_tier"]["pins"]}

    def pin_each_file(user, tree):
        return [pin_tree(user, directory).returncode for directory in sorted(tree.iterdir())]

    result = pin_tree(OWNER, trees[0])
    assert (result.returncode, "limit" in result.stderr) == (1, True)
    assert get_pinned_sizes().get(OWNER.uid, 0) <= 4 * MIB
    assert run_firn_as(OWNER, "hsm", "unpin", "-r", trees[0]).returncode == 0
    assert get_pinned_sizes() == {}

    assert pin_each_file(OWNER, trees[0]) == pin_each_file(OTHER_USER, trees[1]) == [0, 0, 0, 0, 1, 1]
    assert pin_tree(GROUP_MEMBER, trees[2] / "0").returncode == 1
    assert pin_tree(GROUP_MEMBER, trees[0] / "0").returncode == 0
    assert get_pinned_sizes() == {OWNER.uid: 4 * MIB, OTHER_USER.uid: 4 * MIB, GROUP_MEMBER.uid: MIB}
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 8 * MIB
    assert f"{OTHER_USER.uid} 4" in cluster.run_firn("status", root).stdout
    assert [pin["uid"] for pin in cluster.get_state(trees[0] / "0/file")["pins"]] == [OWNER.uid, GROUP_MEMBER.uid]

    assert run_firn_as(GROUP_MEMBER, "hsm", "unpin", "-r", root).returncode == 0
    (trees[1] / "0/file").unlink()
    cluster.run_firn("hsm", "release", trees[1] / "1/file")
    assert get_pinned_sizes() == {OWNER.uid: 4 * MIB, OTHER_USER.uid: 2 * MIB}
    cluster.run_firn("hsm", "unpin", "-r", root)
    cluster.run_firn("hsm", "restore", "--pin", "2s", trees[0] / "0/file")
    wait_until(lambda: cluster.get_status()["fast_tier"]["pinned_bytes"] == 0, "the end of the pin")
    cluster.assert_fsck_passes()


def test_reading_in_name_order_prefetches_a_bounded_number_of_files(shared_cluster, directory):
    names = [f"tas_{index:02}.nc" for index in range(40)]
    for name in names:
        write_file(directory / name, KIB)
    shared_cluster.archive_and_release(directory)
    for name in (names[0], names[2]):
        (directory / name).read_bytes()
    time.sleep(0.5)
    shared_cluster.wait_until_idle()
    assert list_names(shared_cluster, directory, "released") == names[1:2] + names[3:]
    (directory / names[3]).read_bytes()
    wait_until(lambda: list_names(shared_cluster, directory, "released") == names[1:2] + names[36:], "the prefetch")


def test_queue_and_state_show_what_each_user_may_see(shared_cluster, directory, run_firn_as):
    cluster = shared_cluster
    (directory / "private").mkdir(0o700)
    (directory / "public").mkdir(0o755)
    secret, shared, renamed = directory / "private/secret", directory / "public/shared", directory / "public/renamed"
    for path in (secret, shared):
        write_file(path, KIB)
        path.chmod(0o644)
    cluster.archive_and_release(directory)

    def list_queue(user=None):
        arguments = ("hsm", "queue", "--json", directory)
        return parse_lines(run_firn_as(user, *arguments) if user else cluster.run_firn(*arguments))

    with cluster.pause(*cluster.list_processes("mover")):
        assert run_firn_as(OWNER, "hsm", "restore", shared).returncode == 0
        reader = cluster.start_blocked_reader(secret)
        shared.rename(renamed)
        fields = ("path", "uid", "position", "action", "status", "mover", "attempt", "last_error", "blocked_reader")
        assert [tuple(map(request.get, fields)) for request in list_queue()] == [
            (str(secret), 0, 1, "restore", "queued", None, 0, None, True),
            (str(renamed), OWNER.uid, 2, "restore", "queued", None, 0, None, False),
        ]
        assert [(request["path"], request["position"]) for request in list_queue(OTHER_USER)] == [(str(renamed), 2)]
        assert list_queue()[0]["volume"] == cluster.get_state(secret)["volume"]
        assert str(renamed) in cluster.run_firn("hsm", "queue", directory).stdout
        assert cluster.get_state(renamed)["status"] == "queued"
        cluster.run_firn("hsm", "cancel", renamed)
        assert cluster.get_state(renamed)["status"] == "cancelled"
    reader.result(30)
    assert list_queue() == []


def test_reader_cancels_a_restore_that_nobody_else_has_requested(shared_cluster, directory, run_firn_as):
    directory.chmod(0o755)
    paths = [directory / name for name in ("own", "shared", "foreign")]
    for path in paths:
        write_file(path, KIB)
        path.chmod(0o644)
    shared_cluster.archive_and_release(directory)
    with shared_cluster.pause(*shared_cluster.list_processes("mover")):
        assert run_firn_as(OWNER, "hsm", "restore", *paths[:2]).returncode == 0
        assert run_firn_as(OTHER_USER, "hsm", "restore", *paths[1:]).returncode == 0
        assert [run_firn_as(OWNER, "hsm", "cancel", path).returncode for path in paths] == [0, 1, 1]
        assert [shared_cluster.get_state(path)["action"] for path in paths] == ["none", "restore", "restore"]
        assert run_firn_as(OWNER, "hsm", "cancel", paths[0]).returncode == 0
        shared_cluster.run_firn("hsm", "cancel", *paths)


@pytest.mark.cluster_options(archive_bandwidth="1MiB")
def test_queue_names_the_mover_of_a_running_request(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, 8 * MIB)
    cluster.run_firn("hsm", "archive", path)
    wait_until(lambda: cluster.get_state(path)["status"] == "running", "the claim")
    (request,) = parse_lines(cluster.run_firn("hsm", "queue", "--json", cluster.mounts[0]))
    assert (request["path"], request["status"], request["attempt"]) == (str(path), "running", 1)
    assert request["mover"] in [process.name for process in cluster.list_processes("mover")]
