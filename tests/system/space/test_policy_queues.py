"""The policy gives every file its copies, and keeps its pins and its holes."""

import os
import subprocess

import pytest

from support.archive_nodes import add_archive_node
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import call_within, wait_until

pytestmark = pytest.mark.cluster_options(shards=2, mounts=1)


def wait_for_release(cluster, path, timeout=60):
    wait_until(lambda: cluster.run_firn("hsm", "release", path, check=False).returncode == 0, "the release", timeout, 1)


def find_first_hole(path):
    with path.open("rb") as file:
        return os.lseek(file.fileno(), 0, os.SEEK_HOLE)


@pytest.mark.cluster_options(archive_nodes=1)
def test_files_get_their_second_copy_on_an_added_archive_node(cluster):
    mount = cluster.mounts[0]
    contents = {name: cluster.create_released_file(name, 100 * KIB) for name in ("released", "resident")}
    (mount / "resident").read_bytes()
    add_archive_node(cluster)
    wait_until(lambda: cluster.get_status()["archive"]["copies_repaired"] == 2, "the second copies", 60, 0.5)
    wait_for_release(cluster, mount / "resident")
    cluster.assert_fsck_passes()
    cluster.kill(cluster.get_process("archive-0"))
    for name, content in contents.items():
        assert_same_bytes(call_within(30, (mount / name).read_bytes), content)


@requires_root
@pytest.mark.timeout(300)
@pytest.mark.cluster_options(archive_quiet_time="1s")
def test_cancelled_archive_of_an_import_with_one_copy_is_repeated(cluster):
    path = cluster.mounts[0] / "file"
    run_import(cluster, format_manifest(write_volumes(cluster, {path.name: make_content(1, 100 * KIB)}, (0,))))
    with cluster.pause(cluster.get_process("archive-1")):
        cluster.run_firn("hsm", "restore", "--wait", path)
        cluster.run_firn("hsm", "cancel", path)
    wait_for_release(cluster, path, timeout=100)  # The policy waits for a minute.


@requires_root
def test_empty_import_with_one_copy_can_be_released_after_its_restore(cluster):
    path = cluster.mounts[0] / "file"
    run_import(cluster, format_manifest(write_volumes(cluster, {path.name: b""}, (0,))))
    cluster.run_firn("hsm", "restore", "--wait", path)
    wait_for_release(cluster, path, timeout=30)


@pytest.mark.cluster_options(archive_quiet_time="1s")
@pytest.mark.parametrize("size", [50 * KIB, 200 * KIB], ids=["shortened", "extended"])
def test_truncated_stub_is_archived(cluster, size):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 100 * KIB)
    os.truncate(path, size)
    wait_until(lambda: not cluster.get_state(path)["dirty"], "the archive")
    wait_for_release(cluster, path)
    assert_same_bytes(path.read_bytes(), content[:size].ljust(size, b"\0"))
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(fast_tier_capacity="64MiB")
def test_pin_outlasts_a_rewrite_and_a_cancelled_restore_but_not_a_release(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, MIB)
    cluster.run_firn("hsm", "restore", "--pin", "3d", path)
    write_file(path, 2 * MIB)
    assert len(cluster.get_state(path)["pins"]) == 1
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 2 * MIB

    cluster.archive_and_release(path)
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 0
    with cluster.pause(*cluster.list_processes("mover")):
        cluster.run_firn("hsm", "restore", "--pin", "3d", path)
        cluster.run_firn("hsm", "cancel", path)
    assert len(cluster.get_state(path)["pins"]) == 1
    cluster.run_firn("hsm", "release", path)
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 0
    cluster.assert_fsck_passes()


def test_restore_keeps_written_zeros_as_data(shared_cluster, directory):
    path = directory / "file"
    path.write_bytes(bytes(4 * MIB) + b"end")
    block_count = path.stat().st_blocks
    shared_cluster.archive_and_release(path)
    shared_cluster.run_firn("hsm", "restore", "--wait", path)
    assert (find_first_hole(path), path.stat().st_blocks) == (4 * MIB + 3, block_count)


@requires_root
def test_zeros_of_an_imported_file_are_restored_as_a_hole(shared_cluster, directory):
    rows = write_volumes(shared_cluster, {f"{directory.name}/file": bytes(4 * MIB) + b"end"})
    run_import(shared_cluster, format_manifest(rows))
    shared_cluster.run_firn("hsm", "restore", "--wait", directory / "file")
    assert find_first_hole(directory / "file") == 0


def test_compaction_keeps_a_hole_in_a_released_file(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 4 * MIB)
    subprocess.run(["fallocate", "--punch-hole", "--offset", "512KiB", "--length", "2MiB", path], check=True)
    with path.open("r+b", buffering=0) as file:
        for index in range(80):
            os.pwrite(file.fileno(), make_content(index, KIB), (16 + index) * KIB)
            os.fsync(file.fileno())
    # Each of the writes has three replicas until the compaction has replaced them.
    wait_until(lambda: cluster.get_status()["data"]["chunk_count"] < 60, "the compaction", 90, 0.5)
    cluster.run_firn("hsm", "restore", "--wait", path)
    assert find_first_hole(path) == 512 * KIB
