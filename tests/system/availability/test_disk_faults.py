"""Corruption, full disks and failed syncs never produce wrong bytes or lose acknowledged ones."""

import errno
import os
import time

import pytest

from support.disk_faults import corrupt_stored_copies, find_stored_copies
from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, assert_same_bytes, assert_tree_content, create_tree, write_file
from support.waiting import call_within, wait_until

CALL_TIMEOUT = 30
REPAIR_TIMEOUT = 90
# Small enough to be stored in one piece.
FILE_SIZE = 60 * KIB


def create_file_on(cluster, role):
    """Returns the content of a new `file` whose only copies are on the nodes of `role`, and those nodes."""
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    if role == "archive":
        cluster.archive_and_release(cluster.mounts[0] / "file")
    nodes = cluster.list_processes(role)
    wait_until(lambda: all(find_stored_copies(node, content) for node in nodes), "a copy on every node")
    return content, nodes


def corrupt_and_restart(cluster, nodes, content):
    cluster.stop_all()
    for node in nodes:
        corrupt_stored_copies(node, content)
    cluster.start_all()


@pytest.mark.parametrize("intact_index", [0, 1])
@pytest.mark.parametrize("role", ["data", "archive"])
def test_bad_copies_are_repaired_from_intact_one(cluster, role, intact_index):
    content, nodes = create_file_on(cluster, role)
    del nodes[intact_index]
    corrupt_and_restart(cluster, nodes, content)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)
    wait_until(lambda: all(find_stored_copies(node, content) for node in nodes), "the repair", REPAIR_TIMEOUT, 0.5)
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("role", ["data", "archive"])
def test_read_fails_if_all_copies_are_bad(cluster, role):
    content, nodes = create_file_on(cluster, role)
    corrupt_and_restart(cluster, nodes, content)
    for mount in cluster.mounts:
        with raises_errno(errno.EIO):
            call_within(60, (mount / "file").read_bytes)
    (cluster.mounts[0] / "file").unlink()
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "rolled_back"])
@pytest.mark.parametrize("role", ["data", "archive"])
def test_node_with_lost_data_is_rebuilt_and_can_then_serve_alone(cluster, role, is_wiped):
    node, *other_nodes = cluster.list_processes(role)
    snapshot = cluster.take_snapshot(node)
    paths = create_tree(cluster.mounts, "tree", 200, FILE_SIZE, files_per_directory=10)
    if role == "archive":
        cluster.archive_and_release(cluster.mounts[0] / "tree")
    cluster.kill(node)
    if is_wiped:
        cluster.wipe(node)
    else:
        cluster.roll_back(node, snapshot)
    cluster.start(node)
    cluster.assert_fsck_passes()
    cluster.kill(*other_nodes)
    assert_tree_content(cluster.mounts[1], paths, FILE_SIZE)


def test_archived_file_survives_loss_of_all_its_chunks(cluster):
    content, nodes = create_file_on(cluster, "data")
    path = cluster.mounts[0] / "file"
    cluster.run_firn("hsm", "archive", "--wait", path)
    corrupt_and_restart(cluster, nodes, content)
    wait_until(lambda: get_errno(path.read_bytes) == 0, "a read from the archive copy", REPAIR_TIMEOUT, 1)
    assert_same_bytes(path.read_bytes(), content)
    cluster.assert_fsck_passes()


@pytest.mark.parametrize(
    ("fault", "value"), [("corrupt_write", 32 * KIB), ("fail_sync", errno.EIO), ("available", 0)], ids=str
)
def test_faulty_archive_write_blocks_release(cluster, disk_faults, fault, value):
    path = cluster.mounts[0] / "file"
    content = write_file(path, MIB)
    node = cluster.list_processes("archive")[1]
    if fault == "fail_sync":
        cluster.expected_aborts.add(node.name)
    with disk_faults.inject(fault, value, node):
        cluster.run_firn("hsm", "archive", path)
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            assert cluster.run_firn("hsm", "release", path, check=False).returncode != 0
            assert not cluster.get_state(path)["archived"]
            time.sleep(0.2)
    cluster.start_all()
    cluster.archive_and_release(path)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("role", ["data", "meta"])
def test_full_disks_give_enospc_and_unlink_still_works(cluster, disk_faults, role):
    first, second = cluster.mounts
    paths = create_tree(cluster.mounts, "tree", 20, 100 * KIB, files_per_directory=2)
    written_contents = {}

    def write_next_file():
        name = f"new{len(written_contents)}"
        written_contents[name] = write_file(first / name, MIB)

    with disk_faults.inject("available", 0, *cluster.list_processes(role)):
        error_number = wait_until(lambda: call_within(CALL_TIMEOUT, get_errno, write_next_file), "an error", 20, 0.5)
        assert error_number == errno.ENOSPC
        for path in paths[:10]:
            call_within(CALL_TIMEOUT, os.unlink, first / path)
        assert_tree_content(second, paths[10:], 100 * KIB)

    wait_until(lambda: get_errno(write_next_file) == 0, "a write after space was freed", interval=0.5)
    cluster.kill_all()
    cluster.start_all()
    assert not any((second / path).exists() for path in paths[:10])
    assert_tree_content(second, paths[10:], 100 * KIB)
    for name, content in written_contents.items():
        assert_same_bytes((second / name).read_bytes(), content)
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("role", ["data", "meta"])
def test_failed_sync_on_one_node_fails_no_call(cluster, disk_faults, role):
    node = cluster.find_leader() if role == "meta" else cluster.list_processes(role)[0]
    cluster.expected_aborts.add(node.name)
    with disk_faults.inject("fail_sync", errno.EIO, node):
        paths = create_tree(cluster.mounts, "tree", 100, 10 * KIB, files_per_directory=10)
    # Whatever that node wrote meanwhile may be gone.
    cluster.kill_all()
    cluster.wipe(node)
    cluster.start_all()
    assert_tree_content(cluster.mounts[1], paths, 10 * KIB)
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("role", ["data", "meta"])
def test_nothing_is_acknowledged_if_every_sync_fails(cluster, disk_faults, role):
    first, second = cluster.mounts
    content = write_file(first / "before", FILE_SIZE)
    nodes = cluster.list_processes(role)
    cluster.expected_aborts.update(node.name for node in nodes)
    with disk_faults.inject("fail_sync", errno.EIO, *nodes):
        error_number = call_within(60, get_errno, write_file, first / "during", FILE_SIZE)
        assert error_number in (errno.EIO, errno.EAGAIN, errno.ETIMEDOUT)
    cluster.start_all()
    assert_same_bytes((second / "before").read_bytes(), content)
    (second / "during").unlink(missing_ok=True)
    cluster.assert_fsck_passes()
