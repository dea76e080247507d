"""`firn undelete` through the mount."""

import json
import os
import shutil
import stat
import subprocess
import time

import pytest

from conftest import manage_cluster
from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, MIB, append_bytes, assert_same_bytes, create_tree, read_without_atime, write_file
from support.users import GROUP_MEMBER, OTHER_USER, OWNER
from support.waiting import map_in_parallel, wait_until


@pytest.fixture(scope="module")
def shared_cluster(request):
    """Overrides the common fixture, whose archive copies are purged after a second."""
    with manage_cluster(request, {"purge_delay": "1h"}) as cluster:
        cluster.start_all()
        yield cluster
        cluster.assert_fsck_passes()


def archive_files(cluster, *paths):
    cluster.run_firn("hsm", "archive", "-r", "--wait", *paths)


def write_archived_file(cluster, path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    archive_files(cluster, path)


def list_deleted(cluster, *arguments):
    output = cluster.run_firn("undelete", "--list", "--json", *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def describe_tree(root):
    """Returns all that an undelete must preserve, by relative path. Reads the content last, so it needs a restore."""
    description = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        xattrs = {} if path.is_symlink() else {name: os.getxattr(path, name) for name in os.listxattr(path)}
        content = os.readlink(path) if path.is_symlink() else read_without_atime(path) if path.is_file() else None
        owner = (status.st_uid, status.st_gid, status.st_mode, status.st_nlink)
        description[str(path.relative_to(root))] = (owner, status.st_mtime_ns, status.st_atime_ns, xattrs, content)
    return description


def create_varied_tree(cluster, root):
    """The directories are on several shards, and the renames leave inodes on other shards than their names."""
    for index in range(8):
        (root / f"run{index}/deep/deeper").mkdir(parents=True)
        write_file(root / f"run{index}/deep/deeper/data", 3 * KIB, seed=index)
        write_file(root / f"run{index}/moved{index}", 100 * KIB)
    for index in range(8):
        (root / f"run{index}/moved{index}").rename(root / f"run0/deep/moved{index}")
        os.link(root / "run1/deep/deeper/data", root / f"run{index}/hard_link")
    (root / "empty_directory").mkdir(mode=0o710)
    (root / "run2/symlink").symlink_to("../run1/deep")
    write_file(root / os.fsdecode(b"bytes \xff\n"), 10, seed=1)
    with (root / "sparse").open("wb") as file:
        file.seek(80 * MIB)
        file.write(b"end")
    special_file = root / "run3/deep/deeper/data"
    os.chown(special_file, OWNER.uid, OWNER.gid)
    special_file.chmod(0o4750)
    os.utime(special_file, ns=(1_000_000_001, 2_000_000_002))
    for path in (special_file, root / "run4"):
        os.setxattr(path, "user.experiment", b"historical")
        subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:r-x", path], check=True)
    subprocess.run(["setfacl", "-d", "-m", f"u:{OTHER_USER.uid}:rwx", root / "run4"], check=True)
    archive_files(cluster, root)
    (root / "run5/__init__.py").touch()
    os.mkfifo(root / "run5/fifo")


@pytest.mark.parametrize("remover", ["rm", "firn"])
def test_tree_comes_back_with_all_metadata(shared_cluster, directories, remover):
    root = directories[0] / "tree"
    create_varied_tree(shared_cluster, root)
    expected = describe_tree(root)
    old_fid = shared_cluster.get_state(root / "sparse")["fid"]
    if remover == "rm":
        subprocess.run(["rm", "-rf", root], check=True)
    else:
        shared_cluster.run_firn("rm", "-r", root)
    assert not (directories[1] / "tree").exists()
    assert len(list_deleted(shared_cluster, "-r", root)) == len(expected)

    assert shared_cluster.run_firn("undelete", "-r", root).stderr == ""
    state = shared_cluster.get_state(root / "sparse")
    assert state["released"]
    assert state["fid"] != old_fid
    assert describe_tree(directories[1] / "tree") == expected
    assert shared_cluster.run_firn("undelete", "-r", root).stderr == ""
    assert describe_tree(root) == expected


def test_generations_of_a_path(shared_cluster, directory):
    path = directory / "result"
    write_archived_file(shared_cluster, path, b"first")
    write_archived_file(shared_cluster, directory / "new", b"second")
    (directory / "new").rename(path)
    refusal = shared_cluster.run_firn("undelete", path, check=False)
    assert (refusal.returncode, path.read_bytes()) == (1, b"second")
    assert f"{path}: File exists" in refusal.stderr
    path.unlink()
    second, first = list_deleted(shared_cluster, path)
    assert (first["renamed_over"], second["renamed_over"]) == (True, False)

    shared_cluster.run_firn("undelete", path)
    assert path.read_bytes() == b"second"
    path.unlink()
    shared_cluster.run_firn("undelete", "--fid", hex(first["fid"]), path)
    assert path.read_bytes() == b"first"


def test_tree_comes_back_as_it_was_when_deleted(shared_cluster, directory):
    root = directory / "tree"
    write_archived_file(shared_cluster, root / "sub/first_generation", b"1")
    shutil.rmtree(root)
    write_archived_file(shared_cluster, root / "sub/deleted_earlier", b"2")
    write_archived_file(shared_cluster, root / "sub/kept", b"3")
    (root / "sub/deleted_earlier").unlink()
    time.sleep(5)
    shutil.rmtree(root)
    result = shared_cluster.run_firn("undelete", "-r", "--max-pause", "4s", root)
    assert "before their tree: 1;" in result.stderr
    assert os.listdir(root / "sub") == ["kept"]
    shared_cluster.run_firn("undelete", "-r", ".", cwd=root)
    assert sorted(os.listdir(root / "sub")) == ["deleted_earlier", "kept"]
    shared_cluster.run_firn("undelete", root / "sub/first_generation")
    assert (root / "sub/first_generation").read_bytes() == b"1"


def test_ancestors_that_were_deleted_recreated_or_renamed(shared_cluster, directory):
    for name in ("one", "two", "three", "four"):
        write_archived_file(shared_cluster, directory / "old/sub" / name, name.encode())
    (directory / "old/sub").chmod(0o750)
    (directory / "old/sub/one").unlink()
    (directory / "old/sub/two").unlink()
    (directory / "old").rename(directory / "new")
    shared_cluster.run_firn("undelete", directory / "new/sub/one", directory / "old/sub/two")
    assert sorted(os.listdir(directory / "new/sub")) == ["four", "one", "three"]
    assert (directory / "old/sub/two").read_bytes() == b"two"
    assert stat.S_IMODE((directory / "old/sub").stat().st_mode) == 0o750

    shutil.rmtree(directory / "new")
    (directory / "new").mkdir()
    shared_cluster.run_firn("undelete", "--files-from", "-", input=f"{directory}/new/sub/three\r\n")
    assert os.listdir(directory / "new/sub") == ["three"]
    (directory / "new/sub/four").write_bytes(b"rewritten")
    result = shared_cluster.run_firn("undelete", "-r", directory / "new", check=False)
    assert (result.returncode, result.stderr) == (1, f"firn: {directory}/new/sub/four: File exists\n")
    contents = {path.name: path.read_bytes() for path in (directory / "new/sub").iterdir()}
    assert contents == {"one": b"one", "three": b"three", "four": b"rewritten"}


def test_files_without_a_current_copy_are_named(shared_cluster, directory):
    root = directory / "tree"
    for name in ("clean", "modified", "written_while_open", "read_while_open"):
        write_archived_file(shared_cluster, root / name, b"archived")
    (root / "unarchived").write_bytes(b"lost")
    append_bytes(root / "modified", b" and changed")
    with (root / "read_while_open").open("r+b", buffering=0) as reader:
        with (root / "written_while_open").open("r+b", buffering=0) as writer:
            writer.write(b"buffered")
            shutil.rmtree(root)
        states = {os.path.basename(entry["path"]): entry["state"] for entry in list_deleted(shared_cluster, root)}
        assert (states["unarchived"], states["modified"]) == ("not-archived", "outdated")
        result = shared_cluster.run_firn("undelete", "-r", root, check=False)
        reader.write(b"old file")
    assert result.returncode == 1
    for name in ("unarchived", "modified", "written_while_open"):
        assert f"{root / name}: Had no archive copy" in result.stderr
    assert {path.name: path.read_bytes() for path in root.iterdir()} == {
        "clean": b"archived",
        "read_while_open": b"archived",
    }
    assert "later changes are lost" in shared_cluster.run_firn("undelete", "--outdated", root / "modified").stderr
    assert (root / "modified").read_bytes() == b"archived"


def test_only_the_owner_brings_back_a_link_to_an_existing_file(shared_cluster, directory, run_firn_as):
    directory.chmod(0o777)
    (directory / "kept").write_bytes(b"never archived")
    os.link(directory / "kept", directory / "removed")
    (directory / "removed").unlink()
    assert "Permission denied" in run_firn_as(OTHER_USER, "undelete", directory / "removed").stderr
    assert run_firn_as(OTHER_USER, "undelete", "--list", directory).stdout == ""
    shared_cluster.run_firn("undelete", directory / "removed")
    assert (directory / "removed").samefile(directory / "kept")


def test_user_recovers_only_what_it_could_read(shared_cluster, directory, run_firn_as):
    root = directory / "shared"
    modes = {"public": 0o4755, "group": 0o640, "private": 0o600, "closed/inside": 0o644}
    for name, mode in modes.items():
        write_archived_file(shared_cluster, root / name, name.encode())
        os.chown(root / name, OWNER.uid, OWNER.gid)
        (root / name).chmod(mode)
    os.chown(root / "closed", OWNER.uid, OWNER.gid)
    (root / "closed").chmod(0o700)
    root.chmod(0o777)
    shutil.rmtree(root)

    listing = run_firn_as(OTHER_USER, "undelete", "--list", "--json", "-r", root)
    assert [json.loads(line)["path"] for line in listing.stdout.splitlines()] == [str(root), str(root / "public")]
    assert "inside" not in listing.stderr
    for name in ("closed/inside", "closed/absent"):
        assert "Permission denied" in run_firn_as(OTHER_USER, "undelete", "--list", root / name).stderr
    assert "Permission denied" in run_firn_as(OTHER_USER, "undelete", root / "public").stderr
    assert os.listdir(directory) == []

    directory.chmod(0o777)
    assert run_firn_as(OTHER_USER, "undelete", "-r", root).returncode == 1
    assert os.listdir(root) == ["public"]
    assert ((root / "public").stat().st_uid, stat.S_IMODE((root / "public").stat().st_mode)) == (OWNER.uid, 0o755)
    assert run_firn_as(GROUP_MEMBER, "undelete", root / "group", root / "private").returncode == 1
    assert sorted(os.listdir(root)) == ["group", "public"]
    assert run_firn_as(OWNER, "undelete", "-r", root).returncode == 0
    assert all((root / name).read_bytes() == name.encode() for name in modes)


def test_exit_statuses(shared_cluster, directory):
    (directory / "renamed").mkdir()
    (directory / "renamed").rename(directory / "tree")
    assert "Was renamed" in shared_cluster.run_firn("undelete", "-r", directory / "renamed", check=False).stderr
    (directory / "tree").rmdir()
    for path in (directory / "absent", directory / "absent/file", directory / "tree", "/etc/passwd"):
        result = shared_cluster.run_firn("undelete", path, check=False)
        assert result.returncode == 1
        assert result.stderr.startswith(f"firn: {path}: ")
    for arguments in ((), ("--json", directory), ("--max-pause", "soon", directory)):
        assert shared_cluster.run_firn("undelete", *arguments, check=False).returncode == 2
    assert str(directory / "tree") in shared_cluster.run_firn("undelete", "-r", "-l", shared_cluster.mounts[0]).stdout


@pytest.mark.cluster_options(purge_delay="1h")
def test_undeleted_file_has_a_complete_life_cycle(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file("file", 300 * KIB)
    for _ in range(2):
        path.unlink()
        # The rebuild of a lost copy changes its location.
        for index in range(2):
            node = cluster.list_processes("archive")[index]
            cluster.kill(node)
            cluster.wipe(node)
            cluster.start(node)
            wait_until(lambda: cluster.get_status()["archive"]["bytes_stored"] >= 2 * len(content), "two copies", 60)
            if index == 0:
                cluster.run_firn("undelete", path)
            cluster.assert_fsck_passes()
        assert_same_bytes(path.read_bytes(), content)
        cluster.run_firn("hsm", "release", path)

    cluster.restart_all(purge_delay="1s")
    (cluster.mounts[0] / "other").write_bytes(b"purged")
    archive_files(cluster, cluster.mounts[0] / "other")
    (cluster.mounts[0] / "other").unlink()
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")
    assert cluster.run_firn("undelete", cluster.mounts[0] / "other", check=False).returncode == 1
    assert_same_bytes(path.read_bytes(), content)
    append_bytes(path, b"more")
    cluster.archive_and_release(path)
    assert_same_bytes(path.read_bytes(), content + b"more")
    path.unlink()
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(purge_delay="2s")
def test_race_with_the_purge_has_one_outcome(cluster):
    paths = [cluster.mounts[0] / f"file{index}" for index in range(40)]
    contents = [write_file(path, KIB) for path in paths]
    cluster.archive_and_release(*paths)
    cluster.run_firn("rm", *paths)

    def undelete_later(index):
        time.sleep(index / 8)
        return cluster.run_firn("undelete", paths[index], check=False).returncode

    statuses = map_in_parallel(undelete_later, range(len(paths)), thread_count=len(paths))
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")
    actual = [path.read_bytes() if path.exists() else None for path in paths]
    assert actual == [{0: content, 1: None}[status] for content, status in zip(contents, statuses, strict=True)]
    assert cluster.get_status()["archive"]["objects"] == statuses.count(0)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(purge_delay="5s")
def test_partly_expired_tree_is_reported(cluster):
    root = cluster.mounts[0] / "tree"
    write_archived_file(cluster, root / "expired", b"purged")
    (root / "empty").touch()
    (root / "expired").unlink()
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")
    shutil.rmtree(root)
    result = cluster.run_firn("undelete", "-r", root, check=False)
    assert (result.returncode, os.listdir(root)) == (1, ["empty"])
    assert f"{root}: Incomplete: the records of at least 1 of its entries have expired" in result.stderr


@pytest.mark.cluster_options(purge_delay="1h", mounts=1)
def test_restored_backup_offers_only_the_copies_that_still_exist(cluster):
    purged, kept = cluster.mounts[0] / "purged", cluster.mounts[0] / "kept"
    for path in (purged, kept):
        write_archived_file(cluster, path, path.name.encode())
        path.unlink()
    create_backup(cluster)
    cluster.run_firn("undelete", kept)
    cluster.restart_all(purge_delay="1s")
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")
    cluster.restart_all(purge_delay="1h")
    destroy_metadata(cluster)
    restore_backup(cluster)
    assert cluster.run_firn("undelete", purged, kept, check=False).stderr.startswith(f"firn: {purged}: No deleted file")
    assert (purged.exists(), kept.read_bytes()) == (False, b"kept")
    cluster.assert_fsck_passes()


@pytest.mark.load
@pytest.mark.timeout(1500)
@pytest.mark.cluster_options(purge_delay="1h")
def test_large_tree_is_equal_after_rm_and_undelete(cluster, is_full_size):
    file_count = 200_000 if is_full_size else 3000
    root, reference = cluster.mounts[0] / "tree", cluster.scratch_directory / "tree"
    create_tree(cluster.mounts, "tree", file_count, KIB, files_per_directory=1000)
    create_tree([cluster.scratch_directory], "tree", file_count, KIB, files_per_directory=1000)
    cluster.archive_and_release(root, timeout=600)
    firn = cluster.binary_directory / "firn"
    for command in (
        ["rm", "-rf", root],
        [firn, "undelete", "-r", root],
        [firn, "hsm", "restore", "-r", "--wait", root],
        ["diff", "-r", reference, cluster.mounts[1] / "tree"],
    ):
        start_time = time.monotonic()
        subprocess.run(command, check=True)
        print(f"{time.monotonic() - start_time:.1f} s: {command}")
    assert cluster.get_status()["hsm"]["pending_purges"] == 0
    cluster.assert_fsck_passes()
