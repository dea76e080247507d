"""Movers die, or pause past their claims and resume."""

import contextlib
import os
import random
import time

import pytest

from support.files import KIB, MIB, assert_same_bytes, create_tree, make_content, write_file
from support.waiting import map_in_parallel, start_call, wait_until

REASSIGNMENT_TIMEOUT = 15
FILE_COUNT = 5000
FILE_SIZE = 16 * KIB


def count_ended_restores(cluster):
    status = cluster.get_status()["hsm"]
    return status["restores_completed"] + status["restores_cancelled"] + status["restores_failed"]


def change_files(mounts, contents, duration):
    """Deletes, renames and replaces files for about `duration` seconds, and keeps `contents` up to date."""
    generator = random.Random(2)
    paths = generator.sample(sorted(contents), len(contents) * 3 // 10)
    for index, path in enumerate(paths):
        mount = generator.choice(mounts)
        content = contents.pop(path)
        if index % 3 == 0:
            os.unlink(mount / path)
        elif index % 3 == 1:
            new_path = f"{os.path.dirname(generator.choice(paths))}/renamed_{index}"
            os.rename(mount / path, mount / new_path)
            contents[new_path] = content
        else:
            contents[path] = write_file(mount / "replacement", 100, seed=index)
            os.rename(mount / "replacement", mount / path)
        time.sleep(duration / len(paths))


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_claim_is_reassigned_and_first_attempt_changes_nothing(cluster, is_killed):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    cluster.restart_all(archive_mount_latency="3s")
    failing_mover, spare_mover = cluster.list_processes("mover")
    cluster.kill(spare_mover)
    reader = cluster.start_blocked_reader(path)
    wait_until(lambda: cluster.get_status()["hsm"]["running"] == 1, "the claim")

    with contextlib.ExitStack() as stack:
        if is_killed:
            cluster.kill(failing_mover)
        else:
            stack.enter_context(cluster.pause(failing_mover))
        deadline = time.monotonic() + REASSIGNMENT_TIMEOUT
        assert not reader.done()
        cluster.start(spare_mover)
        assert_same_bytes(reader.result(deadline - time.monotonic()), content)
        new_content = write_file(path, MIB, seed="new")

    # Gives a resumed mover the time to finish its outdated attempt.
    time.sleep(5)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), new_content)
    assert count_ended_restores(cluster) == 1
    cluster.assert_fsck_passes()


@pytest.mark.load
@pytest.mark.timeout(600)
@pytest.mark.cluster_options(movers=3)
def test_each_restore_ends_once_despite_mover_faults(cluster):
    first, second = cluster.mounts
    paths = create_tree(cluster.mounts, "tree", FILE_COUNT, FILE_SIZE)
    contents = {path: make_content(path, FILE_SIZE) for path in paths}
    cluster.archive_and_release(first / "tree")
    # 8 drives need at least 50 s.
    cluster.restart_all(archive_bandwidth="200KiB")
    cluster.run_firn("hsm", "restore", "-r", first / "tree")
    changes = start_call(change_files, cluster.mounts, contents, 40)

    for index in range(3):
        time.sleep(1)
        movers = cluster.list_processes("mover")
        killed_mover, paused_mover = movers[index], movers[index - 1]
        assert cluster.get_status()["hsm"]["running"] > 0
        cluster.kill(killed_mover)
        with cluster.pause(paused_mover):
            time.sleep(REASSIGNMENT_TIMEOUT)
        cluster.start(killed_mover)
    changes.result()

    status = cluster.wait_until_idle(timeout=120)
    assert (count_ended_restores(cluster), status["restores_failed"]) == (FILE_COUNT, 0)
    assert 0 < status["restores_cancelled"] <= FILE_COUNT // 5
    states = cluster.list_states("-r", second / "tree")
    assert sorted(os.path.relpath(state["path"], second) for state in states) == sorted(contents)
    assert not any(state["released"] for state in states)
    map_in_parallel(lambda path: assert_same_bytes((second / path).read_bytes(), contents[path], path), contents)
    cluster.assert_fsck_passes()
    cluster.run_firn("rm", "-r", first / "tree")
    cluster.wait_until_empty()
