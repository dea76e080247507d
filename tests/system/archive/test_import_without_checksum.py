"""`firn import` of objects whose checksums are unknown until their first restore."""

import errno
import json
import os

import pytest

from support.errors import raises_errno
from support.files import MIB, assert_same_bytes
from support.manifest import PADDING, format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = requires_root

MTIME_COLUMN, CHECKSUM_COLUMN, VOLUME_COLUMN = 5, 7, 9


def import_files(cluster, contents_by_path, node_indexes=(0, 1), checksum="-"):
    rows = write_volumes(cluster, contents_by_path, node_indexes)
    for row in rows:
        row[CHECKSUM_COLUMN] = checksum
    run_import(cluster, format_manifest(rows))
    return rows


def corrupt_file(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"corrupt")


def restore_without_archive(cluster, path):
    """Leaves the file with its computed checksum and its imported copies: an archive needs both nodes."""
    node = cluster.get_process("archive-1")
    cluster.kill(node)
    cluster.run_firn("hsm", "restore", "--wait", path)
    cluster.run_firn("hsm", "cancel", path)
    cluster.start(node)


@pytest.mark.parametrize(("node_indexes", "checksum"), [((0, 1), "-"), ((1,), "")])
def test_first_restore_leads_to_two_verified_copies(cluster, node_indexes, checksum):
    contents = {"large": os.urandom(9 * MIB), "small": b"x", "empty": b""}
    rows = import_files(cluster, contents, node_indexes, checksum)
    mount = cluster.mounts[0]
    cluster.assert_fsck_passes()
    cluster.run_firn("hsm", "restore", "-r", "--wait", mount)
    cluster.wait_until_idle()
    cluster.run_firn("hsm", "release", mount / "large", mount / "small")
    assert json.loads(run_import(cluster, format_manifest(rows)).stdout)["already_imported"] == 3
    cluster.assert_fsck_passes()

    for index in node_indexes:
        corrupt_file(get_volume_path(cluster, index, rows[0][VOLUME_COLUMN]), MIB)
    cluster.kill(cluster.get_process("archive-0"))
    for name, content in contents.items():
        assert_same_bytes((mount / name).read_bytes(), content, name)


def test_unread_second_copy_never_permits_a_release(cluster):
    content = os.urandom(MIB)
    (row,) = import_files(cluster, {"file": content})
    corrupt_file(get_volume_path(cluster, 1, row[VOLUME_COLUMN]), len(PADDING))
    path = cluster.mounts[0] / "file"
    restore_without_archive(cluster, path)
    cluster.assert_fsck_passes()
    result = cluster.run_firn("hsm", "release", path, check=False)
    assert (result.returncode, cluster.get_state(path)["released"]) == (1, False)
    assert "firn hsm archive" in result.stderr

    cluster.archive_and_release(path)
    cluster.kill(cluster.get_process("archive-0"))
    assert_same_bytes(path.read_bytes(), content)


def test_recorded_checksum_rejects_copies_that_change_later(cluster):
    (row,) = import_files(cluster, {"file": os.urandom(MIB)})
    path = cluster.mounts[0] / "file"
    restore_without_archive(cluster, path)
    for index in (0, 1):
        corrupt_file(get_volume_path(cluster, index, row[VOLUME_COLUMN]), len(PADDING))
    # The loss of all replicas makes a clean file released again.
    data_nodes = cluster.list_processes("data")
    cluster.kill(*data_nodes)
    for node in data_nodes:
        cluster.wipe(node)
    for node in data_nodes:
        cluster.start(node)
    wait_until(lambda: cluster.get_state(path)["released"], "the fallback to the archive", timeout=60)
    with raises_errno(errno.EIO):
        path.read_bytes()
    report = json.loads(cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False).stdout)
    assert report["missing_archive_objects"] == 2


def test_lost_copy_is_rebuilt_before_the_first_restore(cluster):
    content = os.urandom(5 * MIB)
    (row,) = import_files(cluster, {"file": content})
    get_volume_path(cluster, 0, row[VOLUME_COLUMN]).unlink()
    cluster.assert_fsck_passes()
    path = cluster.mounts[0] / "file"
    assert cluster.get_state(path)["released"]
    cluster.kill(cluster.get_process("archive-1"))
    assert_same_bytes(path.read_bytes(), content)


def test_repeated_import_compares_size_and_mtime(shared_cluster, directory):
    (row,) = import_files(shared_cluster, {f"{directory.name}/file": b"content"})
    assert json.loads(run_import(shared_cluster, format_manifest([row])).stdout)["already_imported"] == 1
    row[MTIME_COLUMN] = 1
    assert json.loads(run_import(shared_cluster, format_manifest([row]), check=False).stdout)["conflicts"] == 1
