"""Listing, repacking and retiring volumes. A file keeps two verified copies throughout."""

import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.disk_faults import corrupt_stored_copies, find_stored_copies
from support.files import KIB, assert_same_bytes, write_file
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.users import OWNER
from support.waiting import map_in_parallel, wait_until

REPACK_TIMEOUT = 150
FILE_SIZE = 60 * KIB


def measure_volume_files(cluster):
    """Returns the disk space of each archive node's volumes."""
    nodes = cluster.list_processes("archive")
    return [sum(path.stat().st_blocks * 512 for path in Path(node.data_dir).glob("volumes/*/*")) for node in nodes]


def make_varied_content(index):
    generator = random.Random(index)
    return generator.randbytes(generator.randrange(FILE_SIZE // 2, FILE_SIZE * 3 // 2))


def create_sparse_archive(cluster, file_count):
    """Archives and releases files, and purges a random 90%. Returns the others' indexes, and the space before."""
    tree = cluster.mounts[0] / "tree"
    tree.mkdir()
    map_in_parallel(
        lambda index: (tree / str(index)).write_bytes(make_varied_content(index)), range(file_count), thread_count=32
    )
    cluster.archive_and_release(tree)
    initial_space = measure_volume_files(cluster)
    kept_indexes = set(random.Random(1).sample(range(file_count), file_count // 10))
    purged_paths = "\n".join(str(tree / str(index)) for index in range(file_count) if index not in kept_indexes)
    cluster.run_firn("rm", "--files-from", "-", input=purged_paths)
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purges", 60, 0.5)
    return kept_indexes, initial_space


def assert_files_are_intact(cluster, indexes):
    tree = cluster.mounts[1] / "tree"
    cluster.run_firn("hsm", "restore", "-r", "--wait", tree)
    assert sorted(map(int, os.listdir(tree))) == sorted(indexes)
    for index in indexes:
        assert_same_bytes((tree / str(index)).read_bytes(), make_varied_content(index))
    assert cluster.get_status()["hsm"]["restores_failed"] == 0


@pytest.mark.timeout(600)
@pytest.mark.cluster_options(archive_volume_size="4MiB", repack_delay="0s")
def test_repack_frees_space_while_archive_nodes_are_killed(cluster, is_full_size):
    if is_full_size:
        cluster.restart_all(archive_volume_size="32MiB")
    indexes, initial_space = create_sparse_archive(cluster, 40_000 if is_full_size else 1500)
    assert all(after > 0.8 * before for before, after in zip(initial_space, measure_volume_files(cluster), strict=True))

    start_time = time.monotonic()
    command = [cluster.binary_directory / "firn", "volume", "repack", "--wait", cluster.mounts[0]]
    repack = cluster.spawn(*command, stdout=subprocess.DEVNULL)
    generator = random.Random(2)
    kill_count = 0
    while repack.poll() is None and kill_count < (20 if is_full_size else 6):
        time.sleep(generator.uniform(0.2, 1))
        nodes = generator.sample(cluster.list_processes("archive"), generator.choice([1, 2]))
        cluster.kill(*nodes)
        for node in nodes:
            cluster.start(node)
        kill_count += 1
    assert repack.wait(REPACK_TIMEOUT) == 0
    assert kill_count > 0

    final_space = measure_volume_files(cluster)
    print(f"{time.monotonic() - start_time:.1f} s, {kill_count} kills, {initial_space} to {final_space} bytes")
    assert all(after <= 0.2 * before for before, after in zip(initial_space, final_space, strict=True))
    volumes = cluster.list_volumes()
    assert sum(volume["copies"] for volume in volumes) == 2 * len(indexes)
    # Each node alone has every file.
    for node in cluster.list_processes("archive"):
        cluster.run_firn("hsm", "release", "-r", cluster.mounts[0] / "tree")
        cluster.kill(node)
        assert_files_are_intact(cluster, indexes)
        cluster.start(node)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(archive_volume_size="1MiB", archive_seek_time="10ms", repack_delay="2s")
def test_background_repack_and_bulk_restore_by_new_volumes(cluster):
    indexes, _ = create_sparse_archive(cluster, 400)

    def is_repacked():
        is_dense = all(2 * volume["live_bytes"] > volume["total_bytes"] for volume in cluster.list_volumes())
        return is_dense and cluster.get_status()["archive"]["volumes_to_repack"] == 0

    wait_until(is_repacked, "the background repack", 90, 0.5)
    status = cluster.get_status()["archive"]
    assert status["bytes_repacked"] > 0
    assert status["bytes_read"] == 0
    volumes = cluster.list_volumes()
    assert status["dead_bytes"] == sum(volume["total_bytes"] - volume["live_bytes"] for volume in volumes)

    # The queue shows the locations by which the restores are scheduled.
    with cluster.pause(*cluster.list_processes("mover")):
        cluster.run_firn("hsm", "restore", "-r", cluster.mounts[0] / "tree")
        queue = cluster.run_firn("hsm", "queue", "--json", cluster.mounts[0]).stdout.splitlines()
    assert len(queue) == len(indexes)
    assert {json.loads(line)["volume"] for line in queue} <= {volume["volume"] for volume in volumes}
    assert_files_are_intact(cluster, indexes)
    assert cluster.get_status()["archive"]["volume_mounts"] - status["volume_mounts"] <= len(volumes)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(archive_volume_size="1MiB", archive_seek_time="10ms", repack_delay="0s", purge_delay="3s")
@pytest.mark.parametrize("is_removed", [False, True], ids=["rolled_back", "removed"])
def test_old_or_lost_catalogs_find_moved_copies(cluster, is_removed):
    indexes, _ = create_sparse_archive(cluster, 200)
    nodes = cluster.list_processes("archive")
    snapshots = [cluster.take_snapshot(node) for node in nodes]
    cluster.run_firn("volume", "repack", "--wait", cluster.mounts[0])
    cluster.kill(*nodes)
    for node, snapshot in zip(nodes, snapshots, strict=True):
        shutil.rmtree(Path(node.data_dir) / "catalog")
        if not is_removed:
            (snapshot / "catalog").rename(Path(node.data_dir) / "catalog")
        cluster.start(node)
    assert_files_are_intact(cluster, indexes)
    cluster.assert_fsck_passes()
    assert cluster.get_status()["archive"]["copy_count"] == 2 * len(indexes)


def test_erased_volume_is_not_listed_after_a_restart(cluster):
    cluster.create_released_file("file", FILE_SIZE)
    volume_id = cluster.list_volumes()[0]["volume"]
    cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], volume_id)
    cluster.restart_all()
    assert volume_id not in [volume["volume"] for volume in cluster.list_volumes()]


def test_retire_takes_unreadable_copies_from_other_node(cluster):
    mount = cluster.mounts[0]
    contents = {name: cluster.create_released_file(name, FILE_SIZE) for name in ("intact", "damaged")}
    node, other_node = cluster.list_processes("archive")
    corrupt_stored_copies(node, contents["damaged"])
    retired_ids = {volume["volume"] for volume in cluster.list_volumes() if volume["node"] == node.name}
    for volume_id in retired_ids:
        cluster.run_firn("volume", "retire", "--wait", mount, volume_id)
    assert not retired_ids & {volume["volume"] for volume in cluster.list_volumes()}
    assert all(find_stored_copies(node, content) for content in contents.values())
    cluster.assert_fsck_passes()

    result = cluster.run_firn("volume", "retire", mount, volume_id, check=False)
    assert (result.returncode, result.stderr) == (1, f"firn: no archive node has volume {volume_id}\n")
    cluster.kill(other_node)
    for name, content in contents.items():
        assert_same_bytes((mount / name).read_bytes(), content)
    result = cluster.run_firn("volume", "list", mount, check=False)
    assert (result.returncode, result.stderr) == (os.EX_TEMPFAIL, f"firn: {other_node.name} does not answer\n")
    assert node.name in result.stdout


@pytest.mark.cluster_options(purge_delay="1h")
def test_copy_of_deleted_file_is_live_and_can_be_undeleted_after_its_move(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, FILE_SIZE)
    path.unlink()
    for _ in range(2):  # The second move is of the undeleted file, whose copy has the id of the deleted one.
        volumes = cluster.list_volumes()
        assert [volume["copies"] for volume in volumes] == [1, 1]
        for volume in volumes:
            cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], volume["volume"])
        if not path.exists():
            cluster.run_firn("undelete", path)
        assert_same_bytes(path.read_bytes(), content)
        cluster.run_firn("hsm", "release", path)
    cluster.assert_fsck_passes()


@requires_root
@pytest.mark.parametrize("node_indexes", [(0,), (0, 1)], ids=["single", "mirrored"])
def test_retire_empties_imported_volume_without_changing_it(cluster, node_indexes):
    mount = cluster.mounts[0]
    contents = {f"file{index}": os.urandom(FILE_SIZE) for index in range(20)}
    rows = write_volumes(cluster, contents, node_indexes)
    for row in rows[10:]:
        row[7] = "-"  # No checksum.
    run_import(cluster, format_manifest(rows))
    # The node catalogues only this copy, until it next compares its inventory with the shards.
    (mount / "file0").read_bytes()
    volume = next(volume for volume in cluster.list_volumes() if volume["state"] == "imported")
    node = cluster.get_process(volume["node"])
    imported_path = get_volume_path(cluster, int(node.name[-1]), rows[0][9])
    imported_bytes = imported_path.read_bytes()
    cluster.run_firn("volume", "retire", "--wait", mount, volume["volume"])
    assert imported_path.read_bytes() == imported_bytes
    assert volume["volume"] not in [other["volume"] for other in cluster.list_volumes()]

    imported_path.unlink()
    cluster.kill(*cluster.list_processes("archive"))
    cluster.start(node)
    for name, content in contents.items():
        assert_same_bytes((mount / name).read_bytes(), content)
    assert cluster.get_status()["archive"]["bad_copies_found"] == 0


def test_retire_keeps_volume_whose_copy_has_no_intact_source(cluster):
    mount = cluster.mounts[0]
    content = cluster.create_released_file("file", FILE_SIZE)
    for node in cluster.list_processes("archive"):
        corrupt_stored_copies(node, content)
    volume_id = next(volume["volume"] for volume in cluster.list_volumes() if volume["copies"])
    result = cluster.run_firn("volume", "retire", "--wait", mount, volume_id, check=False)
    assert result.returncode == 1
    assert f"FID {cluster.get_state(mount / 'file')['fid']:#x}" in result.stderr
    (volume,) = (volume for volume in cluster.list_volumes() if volume["volume"] == volume_id)
    assert (volume["state"], volume["bad_copies"]) == ("retiring", 1)
    assert volume["error"] in result.stderr

    (mount / "file").unlink()
    wait_until(lambda: volume_id not in [volume["volume"] for volume in cluster.list_volumes()], "the erasure", 60, 0.5)


@requires_root
def test_users_may_list_but_not_repack_or_retire(shared_cluster, directory, run_firn_as):
    write_file(directory / "file", FILE_SIZE)
    shared_cluster.archive_and_release(directory / "file")
    result = run_firn_as(OWNER, "volume", "list", "--json", directory)
    volumes = [json.loads(line) for line in result.stdout.splitlines()]
    assert [volume["copies"] for volume in volumes] == [1, 1]
    assert all(FILE_SIZE < volume["live_bytes"] == volume["total_bytes"] < FILE_SIZE + KIB for volume in volumes)
    for arguments in (["repack", directory], ["retire", directory, str(volumes[0]["volume"])]):
        result = run_firn_as(OWNER, "volume", *arguments)
        assert result.returncode == 1
        assert "only root" in result.stderr
    assert shared_cluster.list_volumes() == volumes
