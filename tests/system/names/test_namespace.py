"""POSIX namespace semantics within and across shards, and coherence between mounts."""

import errno
import os
import stat
import subprocess
import time

import pytest

from support.errors import get_errno, raises_errno
from support.rename import rename_noreplace
from support.waiting import map_in_parallel, start_call

pytestmark = pytest.mark.xdist_group("namespace")

# An inode number is a FID, whose upper bits are its shard.
SHARD_SHIFT = 48


def create_exclusively(path):
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))


def get_shard(path):
    return path.stat().st_ino >> SHARD_SHIFT


def make_directory_on_shard(parent, prefix, is_expected_shard):
    for index in range(200):
        path = parent / f"{prefix}{index}"
        path.mkdir()
        if is_expected_shard(get_shard(path)):
            return path
        path.rmdir()
    pytest.fail(f"none of 200 new directories in {parent} was placed on the expected shard")


@pytest.fixture(params=["same_shard", "different_shards"])
def directory_pair(request, directory):
    """Two empty sibling directories."""
    source = directory / "source"
    source.mkdir()
    is_same = request.param == "same_shard"
    return source, make_directory_on_shard(directory, "target", lambda shard: (shard == get_shard(source)) == is_same)


def test_errors_of_single_calls(directory):
    (directory / "file").touch()
    (directory / "full/child").mkdir(parents=True)
    (directory / "loop").symlink_to("loop")
    cases = [
        (errno.ENOENT, os.stat, "absent"),
        (errno.ENOENT, os.unlink, "absent"),
        (errno.ENOENT, os.rmdir, "absent"),
        (errno.ENOENT, os.mkdir, "absent/child"),
        (errno.EEXIST, os.mkdir, "file"),
        (errno.EEXIST, create_exclusively, "full"),
        (errno.ENOTDIR, os.rmdir, "file"),
        (errno.ENOTDIR, os.stat, "file/child"),
        (errno.EISDIR, os.unlink, "full"),
        (errno.ENOTEMPTY, os.rmdir, "full"),
        (errno.ENAMETOOLONG, create_exclusively, "n" * 256),
        (errno.ELOOP, os.stat, "loop"),
    ]
    assert [(get_errno(function, directory / name), function, name) for _, function, name in cases] == cases


def test_names_are_arbitrary_bytes(directories):
    names = [b"\xff\xfe", b"line\nbreak", b"\x1b[31m", b" ", b"n" * 255, "温度.nc".encode()]
    for name in names:
        (directories[0] / os.fsdecode(name)).write_bytes(name)
    assert sorted(os.listdir(bytes(directories[1]))) == sorted(names)
    assert all((directories[1] / os.fsdecode(name)).read_bytes() == name for name in names)


def test_symlink_keeps_its_target(directories):
    target = "../" * 1000 + "target"
    (directories[0] / "link").symlink_to(target)
    assert os.readlink(directories[1] / "link") == target
    assert (directories[1] / "link").lstat().st_size == len(target)


def test_statfs_reports_space(directory):
    usage = os.statvfs(directory)
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255


def test_rename_keeps_inode_and_replaces_target(directory_pair):
    source, target = directory_pair
    (source / "file").write_bytes(b"new")
    (target / "file").write_bytes(b"old")
    inode_number = (source / "file").stat().st_ino
    os.rename(source / "file", target / "file")
    assert os.listdir(source) == []
    assert (target / "file").stat().st_ino == inode_number
    assert (target / "file").read_bytes() == b"new"
    os.unlink(target / "file")
    assert os.listdir(target) == []


def test_rename_checks_type_and_emptiness_of_target(directory_pair):
    source, target = directory_pair
    for parent in directory_pair:
        (parent / "file").touch()
        (parent / "full/child").mkdir(parents=True)
    (target / "empty").mkdir()
    assert get_errno(os.rename, source / "file", target / "empty") == errno.EISDIR
    assert get_errno(os.rename, source / "full", target / "file") == errno.ENOTDIR
    assert get_errno(os.rename, source / "full", target / "full") == errno.ENOTEMPTY
    os.rename(source / "full", target / "empty")
    assert os.listdir(target / "empty") == ["child"]
    assert (source.stat().st_nlink, target.stat().st_nlink) == (2, 4)


def test_rename_noreplace(directory_pair):
    source, target = directory_pair
    (source / "file").write_bytes(b"source")
    (target / "file").write_bytes(b"target")
    with raises_errno(errno.EEXIST):
        rename_noreplace(source / "file", target / "file")
    rename_noreplace(source / "file", target / "absent")
    assert [(target / name).read_bytes() for name in ("file", "absent")] == [b"target", b"source"]


def test_hard_links_share_one_inode(directory_pair):
    source, target = directory_pair
    (source / "file").write_bytes(b"content")
    os.link(source / "file", target / "link")
    assert os.path.samefile(source / "file", target / "link")
    assert (source / "file").stat().st_nlink == 2
    assert get_errno(os.link, source / "file", target / "link") == errno.EEXIST
    assert get_errno(os.link, source, target / "directory_link") == errno.EPERM
    os.rename(source / "file", target / "link")
    assert (source / "file").stat().st_nlink == 2
    os.unlink(source / "file")
    assert (target / "link").stat().st_nlink == 1
    assert (target / "link").read_bytes() == b"content"
    os.unlink(target / "link")
    target.rmdir()


def test_concurrent_directory_moves_cannot_form_loop(directories):
    """Each kernel checks only its own view, so this is the servers' loop check."""
    first, second = directories
    for index in range(40):
        left, right = f"{index}/left", f"{index}/right"
        for name in (left, right):
            (first / name / "child").mkdir(parents=True)
        moves = [
            start_call(get_errno, os.rename, first / left, first / right / "child/moved"),
            start_call(get_errno, os.rename, second / right, second / left / "child/moved"),
        ]
        assert sorted(move.result() for move in moves) in ([0, errno.ENOENT], [0, errno.EINVAL], [0, errno.ESTALE])
        assert len(list((first / str(index)).rglob("*"))) == 4


def test_move_into_own_subtree_through_outdated_descriptor_is_refused(directories):
    first, second = directories
    (first / "outer").mkdir()
    (first / "inner").mkdir()
    inner_descriptor = os.open(first / "inner", os.O_RDONLY)
    os.rename(second / "inner", second / "outer/inner")
    with raises_errno(errno.EINVAL):
        os.rename(first / "outer", "outer", dst_dir_fd=inner_descriptor)
    os.close(inner_descriptor)
    assert os.listdir(second / "outer") == ["inner"]


@pytest.mark.parametrize("create", [create_exclusively, os.mkdir])
def test_exactly_one_concurrent_create_succeeds(directories, create):
    for index in range(30):
        results = map_in_parallel(lambda path: get_errno(create, path), [d / str(index) for d in directories * 2])
        assert sorted(results) == [0] + [errno.EEXIST] * 3


def test_concurrent_nonexclusive_creates_open_one_file(directories):
    def open_and_get_inode(path):
        with path.open("ab") as file:
            return os.fstat(file.fileno()).st_ino

    for index in range(30):
        assert len(set(map_in_parallel(open_and_get_inode, [d / str(index) for d in directories]))) == 1


def test_exactly_one_concurrent_rename_noreplace_succeeds(directories):
    for index in range(30):
        renames = []
        for mount_index, directory in enumerate(directories):
            (directory / f"{index}.{mount_index}").mkdir()
            (directory / f"{index}.{mount_index}/file").touch()
            renames.append((directory / f"{index}.{mount_index}/file", directory / str(index)))
        results = map_in_parallel(lambda paths: get_errno(rename_noreplace, *paths), renames)
        assert sorted(results) == [0, errno.EEXIST]


def test_rmdir_and_create_inside_exclude_each_other(directories):
    first, second = directories
    for index in range(50):
        (first / str(index)).mkdir()
        removal = start_call(get_errno, os.rmdir, first / str(index))
        creation = start_call(get_errno, create_exclusively, second / str(index) / "file")
        assert (removal.result(), creation.result()) in [(0, errno.ENOENT), (errno.ENOTEMPTY, 0)]


def test_target_of_replacing_rename_never_disappears(directories, directory_pair):
    source, target = directory_pair
    (target / "current").write_text("0")
    observed_path = directories[1] / target.name / "current"

    def publish_versions():
        for version in range(1, 100):
            (source / "next").write_text(str(version))
            os.rename(source / "next", target / "current")

    publisher = start_call(publish_versions)
    versions = []
    while not publisher.done():
        versions.append(int(observed_path.read_text()))
    publisher.result()
    assert versions == sorted(versions)
    assert observed_path.read_text() == "99"


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
def test_readdir_skips_nothing_while_entries_are_removed(directories, mount_index):
    names = [f"tas_Amon_historical_{index:06}.nc" for index in range(3000)]
    map_in_parallel(lambda name: create_exclusively(directories[0] / name), names)
    listed_names = []
    with os.scandir(directories[0]) as entries:
        for entry in entries:
            listed_names.append(entry.name)
            if len(listed_names) % 3 != 0:
                os.unlink(directories[mount_index] / entry.name)
    assert sorted(listed_names) == names
    assert len(os.listdir(directories[0])) == len(names) // 3


def test_changes_are_visible_on_other_mount_at_once(directories):
    """Each check also fills the caches that the next change must invalidate."""
    for index in range(10):
        writer, observer = directories if index % 2 else reversed(directories)
        assert not (observer / "directory").exists()
        (writer / "directory").mkdir()
        assert os.listdir(observer / "directory") == []
        assert not (observer / "directory/file").exists()
        (writer / "directory/file").write_bytes(b"12345")
        assert os.listdir(observer / "directory") == ["file"]
        assert (observer / "directory/file").stat().st_size == 5
        (writer / "directory/file").chmod(0o640)
        assert stat.S_IMODE((observer / "directory/file").stat().st_mode) == 0o640
        os.utime(writer / "directory/file", ns=(index, 123456789))
        assert (observer / "directory/file").stat().st_mtime_ns == 123456789
        os.truncate(writer / "directory/file", 2)
        assert (observer / "directory/file").read_bytes() == b"12"
        os.link(writer / "directory/file", writer / "link")
        assert (observer / "directory/file").stat().st_nlink == 2
        os.rename(writer / "directory", writer / "renamed")
        assert not (observer / "directory/file").exists()
        assert (observer / "renamed/file").exists()
        (writer / "renamed/file").unlink()
        assert not (observer / "renamed/file").exists()
        assert (observer / "link").stat().st_nlink == 1
        (writer / "link").unlink()
        (writer / "renamed").rmdir()
        assert os.listdir(observer) == []


def test_parent_times_change_with_entries(directories):
    writer, observer = directories
    for change in (os.mkdir, os.rmdir, create_exclusively, os.unlink):
        before = observer.stat()
        time.sleep(0.02)
        change(writer / "entry")
        after = observer.stat()
        assert after.st_mtime_ns > before.st_mtime_ns
        assert after.st_ctime_ns > before.st_ctime_ns


@pytest.mark.parametrize("uses_firn", [False, True], ids=["rm", "firn_rm"])
def test_recursive_removal_stays_inside_tree(shared_cluster, directories, uses_firn):
    first, second = directories
    (first / "tree/a/b/c").mkdir(parents=True)
    (first / "outside").mkdir()
    (first / "outside/file").write_bytes(b"kept")
    (first / "tree/a/symlink").symlink_to(first / "outside")
    os.link(first / "outside/file", first / "tree/a/b/link")
    assert all((directory / "tree/a/b/link").exists() for directory in directories)
    if uses_firn:
        shared_cluster.run_firn("rm", "-r", "--dry-run", first / "tree")
        assert (first / "tree/a/b/link").exists()
        shared_cluster.run_firn("rm", "-r", first / "tree")
    else:
        subprocess.run(["rm", "-rf", first / "tree"], check=True)
    assert not any((directory / "tree").exists() for directory in directories)
    assert (second / "outside/file").read_bytes() == b"kept"
    assert (second / "outside/file").stat().st_nlink == 1


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
@pytest.mark.parametrize("operation", ["rename", "rmdir"])
def test_open_directory_has_no_links_after_its_removal(directories, operation, mount_index):
    for name in ("source", "target"):
        (directories[0] / name).mkdir(0o750)
    descriptor = os.open(directories[0] / "target", os.O_RDONLY)
    before = os.fstat(descriptor)
    parent = directories[mount_index]
    if operation == "rename":
        os.rename(parent / "source", parent / "target")
    else:
        os.rmdir(parent / "target")
    after = os.fstat(descriptor)
    os.close(descriptor)
    assert (after.st_nlink, after.st_ino, after.st_mode) == (0, before.st_ino, before.st_mode)


@pytest.mark.parametrize(("sign", "year"), [(1, 2262), (-1, 1677)])
def test_time_outside_the_range_is_clamped(directories, sign, year):
    (directories[0] / "file").touch()
    os.utime(directories[0] / "file", (sign * 2**40, sign * 2**40))
    assert time.gmtime((directories[1] / "file").stat().st_mtime).tm_year == year
