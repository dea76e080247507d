"""`firn import` of an archive that has one object for each file."""

import errno
import hashlib
import json
import os
import zlib

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.archive_nodes import add_archive_node, run_node_command
from support.backend_fixtures import on_each_backend, provide_backend, start_cluster_with_backend  # noqa: F401
from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, make_content
from support.marks import requires_root
from support.waiting import call_within, wait_until

MTIME = 1_600_000_000
EMPTY_MD5 = hashlib.md5().hexdigest()

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=1)]


def format_line(path, size, *fields, mode=640):
    return "\t".join(map(str, (path, size, 1000, 100, mode, MTIME, MTIME, *fields)))


def format_md5(content):
    return f"md5:{hashlib.md5(content).hexdigest()}"


def format_adler32(content):
    return f"adler32:{zlib.adler32(content):x}"


def add_file(backend, path, size=10 * KIB, format_checksum=format_md5):
    """Stores the content under the key `path`, and returns its line."""
    content = make_content(path, size)
    backend.put_site_object(path, content)
    return format_line(path, size, format_checksum(content), "archive-0", "object", path)


def run_import(cluster, lines, *arguments, check=True, start="", line_end="\n"):
    manifest = cluster.scratch_directory / "manifest.tsv"
    manifest.write_bytes((start + line_end.join(lines) + line_end).encode())
    config = cluster.directory / "firn.toml"
    return cluster.run_firn("import", "--json", "--config", config, *arguments, manifest, check=check)


def assert_reads_back(cluster, path, size=10 * KIB):
    assert_same_bytes(call_within(60, (cluster.mounts[0] / path).read_bytes), make_content(path, size))


def get_archive_status(cluster):
    return cluster.get_status()["archive"]


@on_each_backend
def test_files_and_links_are_migrated_and_the_objects_stay(cluster, backend):
    mount = cluster.mounts[0]
    sizes = {"a/md5": 9 * MIB, "a/adler32": 9 * MIB + 1, "b/c/unknown": 100, "b/- é+%2F&?": 1}
    formats = [lambda content: format_md5(content).upper(), format_adler32, lambda _: "-", format_adler32]
    lines = [add_file(backend, *item, checksum) for item, checksum in zip(sizes.items(), formats, strict=True)]
    lines += [
        format_line("a/empty", 0, EMPTY_MD5, "ARCHIVE-0", "Object", "no/object", "archive-1", "object", "none"),
        format_line("a/zeros", MIB, "-", "archive-0", "object", "zeros"),
        "",
        format_line("b/symbolic", 8, "symlink", "../a/md5", mode=120777),
        format_line("d/hard", sizes["a/adler32"], "hardlink", "/a/adler32"),
    ]
    backend.put_site_object("zeros", bytes(MIB))
    result = run_import(cluster, lines, start="\ufeff", line_end="\r\n")
    assert json.loads(result.stdout)["imported"] == 8
    assert json.loads(run_import(cluster, lines).stdout)["already_imported"] == 8
    status = get_archive_status(cluster)
    assert (status["recalls_completed"], status["site_object_count"], cluster.list_volumes()) == (0, 6, [])
    link_status = (mount / "b/symbolic").lstat()
    assert (link_status.st_uid, link_status.st_gid, link_status.st_mtime) == (1000, 100, MTIME)
    assert os.readlink(mount / "b/symbolic") == "../a/md5"
    assert (mount / "d/hard").samefile(mount / "a/adler32")
    assert (mount / "d/hard").stat().st_nlink == 2
    cluster.assert_fsck_passes()

    for path, size in (sizes | {"a/empty": 0}).items():
        assert_reads_back(cluster, path, size)
    # Each file gets Firn's own two copies.
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    assert json.loads(run_import(cluster, lines).stdout)["already_imported"] == 8
    wait_until(lambda: get_archive_status(cluster)["site_object_count"] == 0, "the purges", 60, 0.5)
    assert backend.count_site_objects() == len(sizes) + 1
    for path in sizes:
        backend.remove_site_object(path)
    cluster.archive_and_release(mount)
    for path, size in sizes.items():
        assert_reads_back(cluster, path, size)
    cluster.assert_fsck_passes()


@on_each_backend
def test_damaged_or_absent_object_gives_an_error_until_it_is_right_again(cluster, backend):
    lines = [add_file(backend, path) for path in ("intact", "md5", "absent", "short")]
    lines.append(add_file(backend, "adler32", format_checksum=format_adler32))
    backend.put_site_object("second", content := make_content("mirrored", 10 * KIB))
    lines.append(add_file(backend, "mirrored") + "\tarchive-1\tobject\tsecond")
    run_import(cluster, lines)
    for path in ("md5", "adler32", "mirrored"):
        backend.put_site_object(path, bytes(len(content)))
    backend.put_site_object("short", b"x")
    backend.remove_site_object("absent")
    damaged_paths = ("md5", "adler32", "absent", "short")
    for path in damaged_paths:
        assert call_within(60, get_errno, (cluster.mounts[0] / path).read_bytes) == errno.EIO
    assert_reads_back(cluster, "mirrored")
    result = cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False)
    assert json.loads(result.stdout)["missing_archive_objects"] >= len(damaged_paths)

    for path in damaged_paths:
        add_file(backend, path)
    for path in damaged_paths:
        arguments = ("hsm", "restore", "--wait", cluster.mounts[0] / path)
        wait_until(lambda arguments=arguments: cluster.run_firn(*arguments, check=False).returncode == 0, path, 60, 1)
        assert_reads_back(cluster, path)
    cluster.wait_until_idle()
    cluster.assert_fsck_passes()


@on_each_backend
def test_outage_or_wrong_store_is_no_absence(cluster, backend):
    run_import(cluster, [add_file(backend, path) for path in ("first", "second")])
    with backend.fail_all_calls():
        assert "does not exist" not in run_import(cluster, [add_file(backend, "third")], check=False).stderr
        reader = cluster.start_blocked_reader(cluster.mounts[0] / "first")
        wait_until(lambda: get_archive_status(cluster)["has_storage_error"], "the storage error")
        for path in ("first", "second"):
            backend.remove_site_object(path)
    arguments = ("status", cluster.mounts[0])
    wait_until(lambda: "no other imported object" in cluster.run_firn(*arguments).stdout, "the reason", 60)
    assert not reader.done()
    add_file(backend, "first")
    assert_same_bytes(reader.result(60), make_content("first", 10 * KIB))
    assert get_archive_status(cluster)["bad_copies_found"] == 0


def test_keys_survive_the_loss_of_the_catalog_and_the_metadata_and_a_drain(cluster, backend):
    run_import(cluster, [add_file(backend, path) for path in ("first", "second")])
    create_backup(cluster)
    cluster.kill(node := cluster.get_process("archive-0"))
    cluster.wipe(node)
    cluster.start_all()
    destroy_metadata(cluster)
    restore_backup(cluster)
    assert_reads_back(cluster, "first")
    add_archive_node(cluster)
    run_node_command(cluster, "drain", "--wait", "archive-0")
    cluster.kill(cluster.get_process("archive-0"))
    backend.remove_site_object("second")
    assert_reads_back(cluster, "second")


@pytest.mark.parametrize("backend", ["moto"], indirect=True)
def test_object_in_an_archival_class_is_restored(cluster, backend):
    line = add_file(backend, "cold/file")
    content = make_content("cold/file", 10 * KIB)
    backend.put_site_object("cold/file", content, "--header", "x-amz-storage-class: DEEP_ARCHIVE")
    run_import(cluster, [line])
    assert_reads_back(cluster, "cold/file")
    assert any(path == "/site/cold/file?restore=" for _, path, _ in backend.proxy.requests)


def test_bad_lines_and_conflicts_are_named(cluster, backend):
    line = add_file(backend, "file", 10)
    location = ("archive-0", "object", "file")
    for bad_line, message in {
        format_line("new", 10, "-", "archive-0", "object", "absent"): "object absent on archive-0: it does not exist",
        format_line("new", 11, "-", *location): "it has 10 bytes, but size is 11",
        format_line("new", 10, "0a1b2c3d", *location): "expected md5:, adler32: or xxh3:",
        format_line("new", 10, f"{EMPTY_MD5}-2", *location): "ETag of a multipart upload",
        format_line("new", 0, format_md5(b"x"), *location): "because size is 0",
        format_line("new", 10, EMPTY_MD5, "archive-0", 1, 0): "expected XXH3-64",
        format_line("new", 10, "-", *location, "archive-1", 1, 0): "or neither",
        format_line("new", 10, "symlink"): "expected only the target",
        format_line("new", 10, "hardlink", "../file"): "the link's target is",
    }.items():
        result = run_import(cluster, [line, bad_line], check=False)
        assert (result.returncode != 0, "line 2: " in result.stderr, message in result.stderr) == (True,) * 3, result
    assert not list(cluster.mounts[0].iterdir())

    run_import(cluster, [line, format_line("link", 1, "symlink", "a")])
    conflicts = [
        format_line("file", 10, EMPTY_MD5, *location),
        format_line("link", 1, "symlink", "b"),
        format_line("link", 10, "hardlink", "file"),
        format_line("new", 11, "hardlink", "file"),
        format_line("new", 10, "hardlink", "absent"),
    ]
    assert json.loads(run_import(cluster, conflicts, check=False).stdout)["conflicts"] == len(conflicts)
    assert sorted(os.listdir(cluster.mounts[0])) == ["file", "link"]


@pytest.mark.cluster_options(feature_level=2)
def test_site_objects_need_their_feature_level(cluster, backend):
    lines = [add_file(backend, "file")]
    assert "needs feature level 3" in run_import(cluster, lines, check=False).stderr


def test_absent_object_gives_an_error_after_all_others_are_migrated(cluster, backend):
    run_import(cluster, [add_file(backend, path) for path in ("migrated", "absent")])
    backend.remove_site_object("absent")
    cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "migrated")
    wait_until(lambda: get_archive_status(cluster)["site_object_count"] == 1, "the purge", 60, 0.5)
    cluster.kill(cluster.get_process("archive-0"))
    cluster.start_all()
    assert call_within(60, get_errno, (cluster.mounts[0] / "absent").read_bytes) == errno.EIO


@pytest.mark.parametrize(
    "locations",
    [
        pytest.param(1, marks=pytest.mark.cluster_options(archive_nodes=1), id="one_node"),
        pytest.param(2, id="two_locations"),
    ],
)
def test_release_never_relies_on_a_site_object(cluster, backend, locations):
    line = add_file(backend, "file") + "\tarchive-1\tobject\tfile" * (locations - 1)
    run_import(cluster, [line])
    assert_reads_back(cluster, "file")
    backend.remove_site_object("file")
    arguments = ("hsm", "release", cluster.mounts[0] / "file")
    wait_until(lambda: cluster.run_firn(*arguments, check=False).returncode == 0, "the release", 60, 0.01)
    wait_until(lambda: get_archive_status(cluster)["site_object_count"] == 0, "the purge", 60, 0.5)
    assert_reads_back(cluster, "file")


def test_count_of_site_objects_survives_a_lost_catalog(cluster, backend):
    run_import(cluster, [add_file(backend, path) for path in ("first", "second")])
    cluster.kill(node := cluster.get_process("archive-0"))
    cluster.wipe(node)
    cluster.start_all()
    cluster.assert_fsck_passes()
    assert get_archive_status(cluster)["site_object_count"] == 2


def test_fsck_reports_a_site_object_that_has_vanished(cluster, backend):
    run_import(cluster, [add_file(backend, path) for path in ("intact", "absent")])
    backend.remove_site_object("absent")
    result = cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False)
    assert json.loads(result.stdout)["missing_archive_objects"] == 1
    add_file(backend, "absent")
    cluster.assert_fsck_passes()
    add_file(backend, "object_of_another_store")
    for path in ("intact", "absent"):
        backend.remove_site_object(path)
    result = cluster.run_firn("fsck", cluster.mounts[0], check=False)
    assert result.returncode != 0
    assert "the store is the right one" in result.stdout
