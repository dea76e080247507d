"""Imported volumes are retired, replaced and left behind only when no file depends on them."""

import json
import os
import subprocess

import pytest

from support.archive_nodes import add_archive_node, remove_catalog, run_node_command
from support.files import KIB, assert_same_bytes, make_content, write_file
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.waiting import call_within, wait_until

FILE_SIZE = 100 * KIB
CHECKSUM, VOLUME, OFFSET = 7, 9, 10  # Indexes in a manifest's row.

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=1)]


def find_imported_volume(cluster):
    (volume_id,) = (volume["volume"] for volume in cluster.list_volumes() if volume["state"] == "imported")
    return volume_id


def assert_contents(cluster, contents):
    for name, content in contents.items():
        assert_same_bytes(call_within(60, (cluster.mounts[0] / name).read_bytes), content, name)


def test_retire_moves_empty_copies_and_copies_that_share_their_bytes(cluster):
    contents = {"data": make_content(1, FILE_SIZE), "first": b"", "last": b""}
    rows = write_volumes(cluster, contents, (0,))
    rows[1][OFFSET] = 0
    rows[2][OFFSET] = rows[0][OFFSET] + FILE_SIZE
    rows.append(["link", *rows[0][1:]])
    run_import(cluster, format_manifest(rows))
    cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], find_imported_volume(cluster), timeout=60)
    get_volume_path(cluster, 0, rows[0][VOLUME]).unlink()
    assert sum(volume["copies"] for volume in cluster.list_volumes()) == 2 * len(rows)
    assert_contents(cluster, contents | {"link": contents["data"]})


def test_reused_volume_number_reads_the_new_volume(cluster):
    (old_row,) = write_volumes(cluster, {"old": make_content(1, FILE_SIZE)}, (0,))
    run_import(cluster, format_manifest([old_row]))
    cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], find_imported_volume(cluster))

    contents = {"new": make_content(2, FILE_SIZE)}
    (row,) = write_volumes(cluster, contents, (0,))
    get_volume_path(cluster, 0, row[VOLUME]).rename(get_volume_path(cluster, 0, old_row[VOLUME]))
    row[CHECKSUM], row[VOLUME] = "-", old_row[VOLUME]
    run_import(cluster, format_manifest([row]))
    assert_contents(cluster, contents)


def test_retire_waits_for_the_copies_after_the_loss_of_the_catalog(cluster):
    mount = cluster.mounts[0]
    contents = {f"file{index}": make_content(index, FILE_SIZE) for index in range(3)}
    rows = write_volumes(cluster, contents, (0,))
    run_import(cluster, format_manifest(rows))
    volume_id = find_imported_volume(cluster)
    node, other_node = cluster.list_processes("archive")
    cluster.kill(other_node)  # No copy moves until it is back.
    retirement = cluster.spawn(cluster.binary_directory / "firn", "volume", "retire", "--wait", mount, volume_id)
    wait_until(lambda: "retiring" in cluster.run_firn("volume", "list", mount, check=False).stdout, "the request", 60)

    cluster.kill(node)
    remove_catalog(node)
    # Without the shards, the node cannot learn of the volume's copies.
    with cluster.pause(*cluster.list_processes("meta")):
        cluster.start(node)
        with pytest.raises(subprocess.TimeoutExpired):
            retirement.wait(4)
    cluster.start(other_node)
    assert retirement.wait(90) == 0
    get_volume_path(cluster, 0, rows[0][VOLUME]).unlink()
    assert_contents(cluster, contents)


def test_import_refuses_a_drained_node(cluster):
    rows = write_volumes(cluster, {"file": make_content(1, FILE_SIZE)}, (0,))
    add_archive_node(cluster)
    run_node_command(cluster, "drain", "archive-0", "--wait")
    result = run_import(cluster, format_manifest(rows), check=False)
    assert result.returncode == 1
    assert "archive-0 takes no copies" in result.stderr
    assert not (cluster.mounts[0] / "file").exists()


def test_running_import_stops_at_a_node_that_has_been_drained(cluster):
    mount = cluster.mounts[0]
    (row,) = write_volumes(cluster, {"late": make_content(1, FILE_SIZE)}, (0,))
    early_rows = [[f"early/{index}", *row[1:8], "archive-1", "synthetic-1", 0] for index in range(20_000)]
    add_archive_node(cluster)
    command = [cluster.binary_directory / "firn", "import", "--config", cluster.directory / "firn.toml", "-"]
    importer = cluster.spawn(*command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    importer.stdin.write(format_manifest(early_rows))
    importer.stdin.flush()
    wait_until((mount / "early").exists, "the start of the import")
    run_node_command(cluster, "drain", "archive-0", "--wait")
    _, errors = importer.communicate(format_manifest([row]), timeout=60)
    assert (importer.returncode, "archive-0 takes no copies" in errors) == (1, True)
    assert not (mount / "late").exists()


def test_drain_of_a_dead_node_with_an_only_copy_fails(cluster):
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": b"content"}, (0,))))
    add_archive_node(cluster)
    cluster.kill(cluster.get_process("archive-0"))
    assert run_node_command(cluster, "drain", "archive-0", "--wait", check=False, timeout=20).returncode == 1


def test_volume_that_cannot_be_opened_blocks_no_other_release(cluster):
    mount = cluster.mounts[0]
    contents = {"imported": make_content(1, FILE_SIZE)}
    rows = write_volumes(cluster, contents)
    run_import(cluster, format_manifest(rows))
    assert_contents(cluster, contents)
    write_file(mount / "other", FILE_SIZE)
    cluster.run_firn("hsm", "archive", "--wait", mount / "other")
    path = get_volume_path(cluster, 0, rows[0][VOLUME])
    path.unlink()
    path.symlink_to(path.name)

    cluster.run_firn("hsm", "release", "-r", mount, check=False)
    assert cluster.get_state(mount / "other")["released"]
    wait_until(lambda: cluster.run_firn("hsm", "release", "-r", mount, check=False).returncode == 0, "the rebuild")
    assert_contents(cluster, contents)


def test_reader_waits_while_the_imported_volumes_are_not_mounted(cluster):
    content = make_content(1, FILE_SIZE)
    rows = write_volumes(cluster, {"imported": content})
    run_import(cluster, format_manifest(rows))
    directories = list(cluster.directory.glob("data/archive-*/imported"))
    for directory in directories:
        directory.rename(directory.with_suffix(".hidden"))
        directory.mkdir()
    reader = cluster.start_blocked_reader(cluster.mounts[0] / "imported")
    wait_until(lambda: cluster.get_status()["archive"]["unreadable_volume_count"] == 2, "the errors of both nodes")
    assert (reader.done(), cluster.get_status()["archive"]["lost_copies"]) == (False, 0)
    for directory in directories:
        directory.with_suffix(".hidden").rename(directory)
    assert reader.result(30) == content


def test_import_goes_on_after_lines_below_a_regular_file(shared_cluster, directory):
    (directory / "file").touch()
    names = ["file/first", "file/below/second", *(f"run{index}/data" for index in range(40))]
    rows = write_volumes(shared_cluster, {f"{directory.name}/{name}": b"content" for name in names})
    result = run_import(shared_cluster, format_manifest(rows), "--jobs", "1", check=False)
    assert result.returncode == 1
    assert result.stderr.count("is not a directory") == 2
    summary = json.loads(result.stdout)
    assert (summary["imported"], summary["conflicts"], summary["complete_lines"]) == (40, 2, len(rows))


def test_import_goes_on_at_the_limits_of_a_project_and_a_user(shared_cluster, directory):
    for account in (["--project", directory], ["--user", 1234]):
        shared_cluster.run_firn("quota", "set", *account, "--files", 1, shared_cluster.mounts[0])
    rows = write_volumes(shared_cluster, {f"{directory.name}/run{index}/data": b"content" for index in range(20)})
    rows += [[f"{directory.name}/run{index}/", *rows[0][1:7]] for index in range(20)]
    assert json.loads(run_import(shared_cluster, format_manifest(rows), "--jobs", "1").stdout)["imported"] == 20
    assert {path.stat().st_uid for path in directory.iterdir()} == {1234}


def test_modified_file_does_not_count_as_imported(shared_cluster, directory):
    manifest = format_manifest(write_volumes(shared_cluster, {f"{directory.name}/file": make_content(1, FILE_SIZE)}))
    run_import(shared_cluster, manifest)
    os.truncate(directory / "file", 14)
    result = run_import(shared_cluster, manifest, check=False)
    summary = json.loads(result.stdout)
    assert (result.returncode, summary["already_imported"], summary["conflicts"]) == (1, 0, 1)
