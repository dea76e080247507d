"""`firn path`, and the paths in the findings of `firn fsck`."""

import base64
import json
import os
import subprocess
import threading

import pytest

from support.files import MIB, create_directories, write_file
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.users import OTHER_USER, OWNER
from support.waiting import start_call

MAX_PARENT_COUNT = 32


def run_path_command(cluster, *arguments, **options):
    return cluster.run_firn("path", "--mount", cluster.mounts[0], *arguments, **options)


def list_paths(cluster, *fids):
    return [json.loads(line)["path"] for line in run_path_command(cluster, "--json", *fids).stdout.splitlines()]


def test_every_type_of_inode_has_a_path(shared_cluster, directory):
    (directory / "a/b").mkdir(parents=True)
    write_file(directory / "a/b/released", MIB)
    shared_cluster.archive_and_release(directory / "a/b/released")
    (directory / "a/symlink").symlink_to("b")
    os.mkfifo(directory / "fifo")
    paths = [shared_cluster.mounts[0], *directory.rglob("*")]
    assert list_paths(shared_cluster, *(path.lstat().st_ino for path in paths)) == list(map(str, paths))
    fid = (directory / "fifo").lstat().st_ino
    assert shared_cluster.run_firn("path", f"0X{fid:X}", cwd=directory / "a").stdout == f"{directory}/fifo\n"
    assert shared_cluster.run_firn("path", fid, directory).stdout == f"{directory}/fifo\n"
    assert shared_cluster.get_state(directory / "a/b/released")["action"] == "none"


def test_path_follows_renames_over_shards(shared_cluster, directories):
    subdirectories = create_directories(directories[0], 4)
    assert len({subdirectory.stat().st_ino >> 48 for subdirectory in subdirectories}) > 1
    path = directories[0] / "file"
    path.touch()
    fid = path.stat().st_ino
    for index, subdirectory in enumerate(subdirectories):
        (subdirectory / f"name{index}").touch()
        (directories[1] / path.relative_to(directories[0])).rename(directories[1] / subdirectory.name / f"name{index}")
        path = subdirectory / f"name{index}"
        assert list_paths(shared_cluster, fid) == [str(path)]
    subdirectories[3].rename(subdirectories[0] / "moved")
    assert list_paths(shared_cluster, fid) == [f"{subdirectories[0]}/moved/name3"]


def test_concurrent_renames_never_give_a_path_that_did_not_exist(shared_cluster, directory):
    first, second = create_directories(directory, 2)
    (first / "a").touch()
    fid = (first / "a").stat().st_ino
    stop = threading.Event()

    def rename_repeatedly():
        while not stop.wait(0.002):
            (first / "a").rename(second / "b")
            second.rename(directory / "other")
            (directory / "other/b").rename(directory / "other/c")
            (directory / "other/c").rename(first / "a")
            (directory / "other").rename(second)

    renames = start_call(rename_repeatedly)
    try:
        results = [run_path_command(shared_cluster, fid, check=False) for _ in range(40)]
    finally:
        stop.set()
        renames.result()
    expected = {(0, f"{path}\n") for path in (first / "a", second / "b", directory / "other/b", directory / "other/c")}
    actual = {(result.returncode, result.stdout) for result in results}
    assert actual & expected
    assert actual <= expected | {(os.EX_TEMPFAIL, "")}


def test_all_hard_links_are_listed(shared_cluster, directory):
    subdirectories = create_directories(directory, MAX_PARENT_COUNT + 2)
    names = [subdirectories[0] / "a", subdirectories[0] / "b", subdirectories[1] / "c"]
    names[0].touch()
    fid = names[0].stat().st_ino
    for name in names[1:]:
        os.link(names[0], name)
    assert list_paths(shared_cluster, fid) == list(map(str, names))
    names.pop(0).unlink()
    assert list_paths(shared_cluster, fid) == list(map(str, names))

    for subdirectory in subdirectories[2:]:
        names.append(subdirectory / "link")
        os.link(names[0], names[-1])
    assert sorted(list_paths(shared_cluster, fid)) == sorted(map(str, names))
    for name in names[:-1]:
        name.unlink()
    assert list_paths(shared_cluster, fid) == [str(names[-1])]


@pytest.mark.cluster_options(purge_delay="1h")
def test_undeleted_file_has_a_path(cluster):
    path = cluster.mounts[0] / "run/file"
    path.parent.mkdir()
    cluster.create_released_file("run/file", MIB)
    cluster.run_firn("rm", "-r", path.parent)
    cluster.run_firn("undelete", "-r", path.parent)
    assert list_paths(cluster, path.stat().st_ino) == [str(path)]


def test_name_of_arbitrary_bytes_stays_text(shared_cluster, directory):
    path = os.fsencode(directory) + b"/line\nbreak\xff\x1b"
    os.mknod(path)
    fid = os.stat(path).st_ino
    assert run_path_command(shared_cluster, fid).stdout == rf"{directory}/line\nbreak\377\033" + "\n"
    assert base64.b64decode(json.loads(run_path_command(shared_cluster, "--json", fid).stdout)["path_base64"]) == path
    command = [shared_cluster.binary_directory / "firn", "path", "-0", str(fid)]
    assert subprocess.check_output(command, cwd=directory) == path + b"\0"


def test_deleted_and_invalid_fids_are_named(shared_cluster, directory):
    with (directory / "orphan").open("w") as file:
        (directory / "orphan").unlink()
        for fid in (os.fstat(file.fileno()).st_ino, 0, 2**48 + 2**40, 2**64 - 1):
            result = run_path_command(shared_cluster, fid, directory.stat().st_ino, check=False)
            assert (result.returncode, result.stdout) == (1, f"{directory.stat().st_ino}  {directory}\n")
            assert result.stderr.startswith(f"firn: {fid}: ")
    for text in ("abc", "1.5", str(2**64), ""):
        assert run_path_command(shared_cluster, text, check=False).returncode == 2


@requires_root
@pytest.mark.parametrize(("mode", "visible_users"), [(0o755, [OWNER, OTHER_USER]), (0o711, [OWNER]), (0o744, [])])
def test_user_learns_only_reachable_paths(shared_cluster, directory, run_firn_as, mode, visible_users):
    directory.chmod(0o755)
    path = directory / "guarded/below/secret"
    path.parent.mkdir(parents=True)
    path.touch()
    os.chown(path, OWNER.uid, OWNER.gid)
    (directory / "guarded").chmod(mode)
    arguments = ["path", "--mount", directory, str(path.stat().st_ino)]
    for user in (OWNER, OTHER_USER):
        result = run_firn_as(user, *arguments)
        assert (result.returncode, result.stdout) == ((0, f"{path}\n") if user in visible_users else (1, ""))
        assert user in visible_users or result.stderr == f"firn: {arguments[-1]}: Permission denied\n"
    os.link(path, directory / "public")
    result = run_firn_as(OTHER_USER, *arguments)
    assert (result.returncode, f"{directory}/public\n" in result.stdout) == (0, True)
    assert ("secret" in result.stdout + result.stderr) == (OTHER_USER in visible_users)


@requires_root
def test_fsck_names_the_path_of_a_damaged_file(cluster):
    rows = write_volumes(cluster, {r"run/tas\n\377.nc": b"content"}, node_indexes=[0])
    run_import(cluster, format_manifest(rows))
    (cluster.mounts[0] / "run").rename(cluster.mounts[0] / "renamed")
    get_volume_path(cluster, 0, rows[0][9]).unlink()
    (detail,) = json.loads(cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False).stdout)["details"]
    assert detail.endswith(r"is missing or bad on archive-0; path: /renamed/tas\n\377.nc")
