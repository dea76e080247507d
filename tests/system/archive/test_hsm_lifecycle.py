"""Archive, release and restore without faults."""

import os
import subprocess
import time

import pytest

from support.files import KIB, MIB, append_bytes, assert_same_bytes, assert_tree_content, create_tree, write_file
from support.waiting import wait_until

NETCDF_TEMPLATE = """netcdf tas {{
dimensions: time = UNLIMITED; lat = 64; lon = 128;
variables:
  float tas(time, lat, lon); tas:units = "K"; tas:_DeflateLevel = 1; tas:_ChunkSizes = 1, 64, 128;
  :experiment_id = "historical";
data: tas = {values};
}}"""


def get_flags(cluster, path):
    state = cluster.get_state(path)
    return {flag for flag in ("archived", "released", "dirty") if state[flag]}


def dump_netcdf(path):
    return subprocess.run(["ncdump", "-p", "9", path], check=True, capture_output=True).stdout


@pytest.mark.parametrize("size", [0, 1, 4 * MIB, 21 * MIB + 1])
def test_file_survives_archive_release_and_restore(cluster, size):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    content = write_file(path, size)
    original = path.stat()
    assert not get_flags(cluster, path) & {"archived", "released"}
    cluster.run_firn("hsm", "archive", "--wait", path)
    assert get_flags(cluster, other_path) == {"archived"}
    cluster.run_firn("hsm", "release", path)
    assert size == 0 or get_flags(cluster, other_path) == {"archived", "released"}
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == 0, "freed chunks", timeout=60)
    released = other_path.stat()
    cluster.run_firn("hsm", "restore", "--wait", other_path)
    assert get_flags(cluster, path) == {"archived"}
    assert_same_bytes(other_path.read_bytes(), content)
    restored = other_path.stat()
    assert (restored.st_ino, restored.st_size, restored.st_mtime_ns) == (original.st_ino, size, original.st_mtime_ns)
    assert restored.st_ctime_ns == released.st_ctime_ns
    cluster.assert_fsck_passes()


def test_stub_looks_dense_and_metadata_calls_start_no_restore(cluster):
    cluster.create_released_file("file", MIB)
    path = cluster.mounts[1] / "file"
    assert path.stat().st_size == MIB
    assert path.stat().st_blocks > 0
    with path.open("rb") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 0
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == MIB
    assert cluster.get_state(path)["action"] == "none"
    assert get_flags(cluster, path) == {"archived", "released"}


def test_release_needs_archive_copy_of_current_content(cluster):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 10 * KIB)
    refusal = cluster.run_firn("hsm", "release", path, check=False)
    assert refusal.returncode == 1
    assert str(path) in refusal.stderr

    cluster.run_firn("hsm", "archive", "--wait", path)
    append_bytes(cluster.mounts[1] / "file", b"more")
    assert "dirty" in get_flags(cluster, path)
    assert cluster.run_firn("hsm", "release", path, check=False).returncode == 1

    cluster.archive_and_release(path)
    assert_same_bytes(path.read_bytes(), content + b"more")
    wait_until(lambda: cluster.get_status()["archive"]["objects"] == 1, "the purge of the old version", timeout=60)


def test_release_is_refused_while_open_and_succeeds_right_after_close(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    write_file(path, 10 * KIB)
    cluster.run_firn("hsm", "archive", "--wait", path)
    with other_path.open("rb"):
        assert cluster.run_firn("hsm", "release", path, check=False).returncode != 0
        assert get_flags(cluster, path) == {"archived"}
    cluster.run_firn("hsm", "release", path)


def test_partly_overwritten_stub_can_be_archived_again(cluster):
    expected = bytearray(cluster.create_released_file("file", MIB))
    path = cluster.mounts[1] / "file"
    with path.open("r+b") as file:
        file.seek(5000)
        file.write(b"patch")
        file.truncate(MIB // 2)
        file.truncate(MIB)
    expected[5000:5005] = b"patch"
    expected[MIB // 2 :] = bytes(MIB // 2)
    cluster.archive_and_release(path)
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), expected)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(purge_delay="8s")
def test_archive_copy_is_purged_only_after_delay(cluster):
    cluster.create_released_file("file", 10 * KIB)
    unlink_time = time.monotonic()
    (cluster.mounts[0] / "file").unlink()
    wait_until(lambda: cluster.get_status()["archive"]["objects"] == 0, "the purge", timeout=70)
    assert time.monotonic() - unlink_time >= 8
    cluster.wait_until_empty()


def test_netcdf_file_survives_archive_release_and_restore(cluster):
    values = ", ".join(f"{250 + index * 7919 % 5000 / 100}" for index in range(24 * 64 * 128))
    definition = NETCDF_TEMPLATE.format(values=values).encode()
    reference_path, path = cluster.scratch_directory / "tas.nc", cluster.mounts[0] / "tas.nc"
    for output_path in (reference_path, path):
        subprocess.run(["ncgen", "-k", "netCDF-4", "-o", output_path], input=definition, check=True)
    content = path.read_bytes()
    assert content.startswith(b"\x89HDF")

    cluster.archive_and_release(path)
    assert "released" in get_flags(cluster, path)
    assert_same_bytes(dump_netcdf(cluster.mounts[1] / "tas.nc"), dump_netcdf(reference_path))
    assert_same_bytes(path.read_bytes(), content)
    assert "released" not in get_flags(cluster, path)


def test_restore_takes_at_least_the_mount_latency(cluster):
    content = cluster.create_released_file("file", KIB)
    cluster.restart_all(archive_mount_latency="3s")
    start_time = time.monotonic()
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
    assert time.monotonic() - start_time >= 3
    assert cluster.get_status()["archive"]["volume_mounts"] >= 1


@pytest.mark.cluster_options(archive_drives=2, movers=4)
def test_restore_does_not_exceed_bandwidth_of_all_drives(cluster):
    paths = create_tree(cluster.mounts, "tree", 32, MIB, files_per_directory=4)
    cluster.archive_and_release(cluster.mounts[0] / "tree")
    cluster.restart_all(archive_bandwidth="4MiB")
    start_time = time.monotonic()
    cluster.run_firn("hsm", "restore", "-r", "--wait", cluster.mounts[0] / "tree")
    assert time.monotonic() - start_time >= 32 / (2 * 4)
    assert_tree_content(cluster.mounts[1], paths, MIB)


def test_queued_requests_survive_crash_of_all_processes(cluster):
    mount = cluster.mounts[0]
    released_paths = create_tree(cluster.mounts, "released", 100, 8 * KIB, files_per_directory=10)
    create_tree(cluster.mounts, "resident", 100, 8 * KIB, files_per_directory=10)
    cluster.archive_and_release(mount / "released")
    with cluster.pause_archive():
        cluster.run_firn("hsm", "restore", "-r", mount / "released")
        cluster.run_firn("hsm", "archive", "-r", mount / "resident")
        cluster.kill_all()
    cluster.start_all()
    assert cluster.wait_until_idle()["restores_completed"] == len(released_paths)
    states = cluster.list_states("-r", mount)
    assert [(state["archived"], state["released"]) for state in states] == [(True, False)] * 200
    assert_tree_content(cluster.mounts[1], released_paths, 8 * KIB)
    cluster.assert_fsck_passes()
