"""`firn hsm restore --dry-run`, and the owner and last use in `firn hsm state --json`."""

import json
import os
import time

import pytest

from support.files import KIB, MIB, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.users import OTHER_USER, OWNER


def estimate_restore(cluster, *arguments):
    return json.loads(cluster.run_firn("hsm", "restore", "--dry-run", "--json", *arguments).stdout)


def test_each_released_file_counts_once_and_nothing_starts(shared_cluster, directory):
    for name in ("a", "b"):
        write_file(directory / name, 100 * KIB)
    shared_cluster.archive_and_release(directory)
    write_file(directory / "resident", KIB)
    os.link(directory / "a", directory / "link")
    report = estimate_restore(shared_cluster, "-r", directory, directory / "b")
    assert (report["files"], report["bytes"], report["resident_files"]) == (2, 200 * KIB, 1)
    states = shared_cluster.list_states(directory / "a", directory / "b")
    assert report["volumes"] == len({state["volume"] for state in states})
    assert all(state["released"] and state["action"] == "none" for state in states)

    result = shared_cluster.run_firn("hsm", "restore", "-n", directory / "a", directory / "absent", check=False)
    assert (result.returncode, "absent" in result.stderr) == (1, True)
    assert "Files to restore: 1 " in result.stdout
    assert estimate_restore(shared_cluster, directory / "resident")["estimated_seconds"] == 0
    assert shared_cluster.run_firn("hsm", "restore", "--json", directory / "a", check=False).returncode == 2


@requires_root
def test_unreadable_file_fails_as_in_a_restore(shared_cluster, directory, run_firn_as):
    directory.chmod(0o755)
    for name, mode in (("public", 0o644), ("private", 0o600)):
        write_file(directory / name, 100 * KIB)
        (directory / name).chmod(mode)
    shared_cluster.archive_and_release(directory)
    result = run_firn_as(OTHER_USER, "hsm", "restore", "-r", "--dry-run", "--json", directory)
    assert (result.returncode, result.stderr) == (1, f"firn: {directory}/private: Permission denied\n")
    assert json.loads(result.stdout)["files"] == 1
    assert json.loads(result.stdout)["estimated_seconds"] > 0


@requires_root
@pytest.mark.cluster_options(archive_drives=2, archive_mount_latency="1s", archive_bandwidth="2MiB")
def test_estimate_matches_the_drive_time_of_the_restore(cluster):
    """The drives' own accounting is the reference, because the wall time depends on the machine's load."""
    rows = []
    for volume in range(4):
        rows += write_volumes(cluster, {f"run/{volume}-{index}": os.urandom(MIB) for index in range(2)}, [0])
        rows += write_volumes(cluster, {f"other/{volume}": b"x"}, [1])
    run_import(cluster, format_manifest(rows))
    report = estimate_restore(cluster, "-r", cluster.mounts[0] / "run")
    assert (report["files"], report["bytes"], report["volumes"]) == (8, 8 * MIB, 4)

    cluster.kill(cluster.get_process("archive-1"))  # No archive takes the drive.
    start_time = time.monotonic()
    cluster.run_firn("hsm", "restore", "-r", "--wait", cluster.mounts[0] / "run")
    elapsed_time = time.monotonic() - start_time
    archive = cluster.get_status()["archive"]
    drive_time = archive["volume_mounts"] * 1 + archive["bytes_read"] / (2 * MIB)
    assert report["estimated_seconds"] == pytest.approx(drive_time, rel=0.1)
    assert report["estimated_seconds"] <= 1.1 * elapsed_time

    result = cluster.run_firn("hsm", "restore", "-rn", "--json", cluster.mounts[0] / "other", check=False)
    assert (result.returncode, json.loads(result.stdout)["estimated_seconds"]) == (os.EX_TEMPFAIL, None)


@requires_root
def test_state_has_the_owner_and_a_last_use_that_survives_a_release(shared_cluster, directory):
    path = directory / "file"
    start_time = int(time.time())
    write_file(path, 100 * KIB)
    os.chown(path, OWNER.uid, OTHER_USER.gid)
    os.utime(path, (1000, 2000))
    state = shared_cluster.get_state(path)
    assert (state["uid"], state["gid"], state["user"]) == (OWNER.uid, OTHER_USER.gid, str(OWNER.uid))
    assert start_time <= state["last_use"] <= time.time()

    time.sleep(1.1)
    shared_cluster.archive_and_release(path)
    assert shared_cluster.get_state(path)["last_use"] == state["last_use"]
    path.read_bytes()
    assert shared_cluster.get_state(path)["last_use"] > state["last_use"]

    run_import(shared_cluster, format_manifest(write_volumes(shared_cluster, {f"{directory.name}/imported": b"x"})))
    assert shared_cluster.get_state(directory / "imported")["last_use"] == 1600000000
