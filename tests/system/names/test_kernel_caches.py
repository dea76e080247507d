"""What the kernel caches for a mount never outlives a change: dentries, attributes and pages."""

import contextlib
import errno
import os
import subprocess
import time

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB
from support.marks import requires_root
from support.users import OTHER_USER
from support.waiting import start_call

pytestmark = pytest.mark.xdist_group("kernel_caches")

# Past the time after a reply in which the kernel may not have processed it.
SETTLE_TIME = 0.15


@pytest.mark.parametrize("delay", [0, SETTLE_TIME])
def test_directory_renamed_here_and_then_elsewhere_loses_its_name(directories, delay):
    """The kernel moves a dentry with its timeout, but the lease was for the old name."""
    first, second = directories
    for index in range(5):
        old_name, middle_name, new_name = (f"{prefix}{index}" for prefix in ("old", "middle", "new"))
        (first / old_name).mkdir()
        (first / old_name).stat()
        os.rename(first / old_name, first / middle_name)
        time.sleep(delay)
        os.rename(second / middle_name, second / new_name)
        assert not (first / middle_name).exists()


def test_failed_rmdir_leaves_cached_names_revocable(directories):
    first, second = directories
    for index in range(8):  # Some of these are on another shard than their parent.
        (first / f"{index}/child").mkdir(parents=True)
        assert OTHER_USER.call(get_errno, os.stat, first / f"{index}/child") == 0
        with raises_errno(errno.ENOTEMPTY):
            (first / str(index)).rmdir()
        (second / str(index)).chmod(0o700)
        assert OTHER_USER.call(get_errno, os.stat, first / f"{index}/child") == errno.EACCES


@contextlib.contextmanager
def bind_mount(source, mount_point):
    subprocess.run(["mount", "--bind", source, mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", mount_point], capture_output=True)


@requires_root
def test_failed_rmdir_keeps_the_mounts_below_the_directory(cluster, tmp_path):
    """A transaction prepares the root's shard first, so the name is revoked before the rmdir fails."""
    first, second = cluster.mounts
    (tmp_path / "marker").touch()
    with contextlib.ExitStack() as mounts:
        for index in range(8):  # Some of these are on another shard than their parent.
            (first / f"{index}/bound").mkdir(parents=True)
            mounts.enter_context(bind_mount(tmp_path, second / f"{index}/bound"))
        time.sleep(1.2)  # Each stat below then renews the kernel's dentry just before the rmdir.
        for index in range(8):
            (second / f"{index}/bound/marker").stat()
            with raises_errno(errno.ENOTEMPTY):
                (first / str(index)).rmdir()
            assert (second / f"{index}/bound/marker").exists()


@requires_root
def test_denied_lookup_keeps_the_mounts_below_the_directory(directory, tmp_path):
    """Older kernels drop a dentry after most errors from its revalidation."""
    (tmp_path / "marker").touch()
    for name in ("private/job/bound", "private/other"):
        (directory / name).mkdir(parents=True)
    (directory / "private").chmod(0o700)
    with bind_mount(tmp_path, directory / "private/job/bound"):
        assert OTHER_USER.call(get_errno, os.stat, directory / "private/other") == errno.EACCES
        assert OTHER_USER.call(get_errno, os.stat, directory / "private/job") in (errno.EACCES, errno.ENOMEM)
        assert (directory / "private/job/bound/marker").exists()


def list_as_walk(root, name):
    """Lists `name` right after stating the files of another directory, so that the kernel gets the listed files."""
    for entry in os.listdir(root / "walked"):
        (root / "walked" / entry).stat()
    assert len(os.listdir(root / name)) == 3


def check_changes_after_walk(walker_root, changer_root):
    # A thread that has removed a name gets no files with its listings, so each change runs on a thread of its own.
    list_as_walk(walker_root, "unlink")
    start_call(os.unlink, changer_root / "unlink/0").result()
    assert not (walker_root / "unlink/0").exists()

    list_as_walk(walker_root, "rename")
    start_call(os.rename, changer_root / "rename/0", changer_root / "rename/1").result()
    assert not (walker_root / "rename/0").exists()
    assert (walker_root / "rename/1").read_text() == "0"
    start_call(os.unlink, changer_root / "rename/1").result()
    assert not (walker_root / "rename/1").exists()

    list_as_walk(walker_root, "write")
    (changer_root / "write/0").write_text("longer")
    assert (walker_root / "write/0").stat().st_size == 6

    for name, content in (("grow", b"longer"), ("shrink", b"")):
        list_as_walk(walker_root, name)
        (changer_root / name / "0").write_bytes(content)
        descriptor = os.open(walker_root / name / "0", os.O_RDONLY)  # No stat precedes the read.
        assert os.read(descriptor, 1) + os.read(descriptor, 100) == content
        os.close(descriptor)

    list_as_walk(walker_root, "chmod")
    (changer_root / "chmod").chmod(0o700)
    assert OTHER_USER.call(get_errno, os.stat, walker_root / "chmod/0") == errno.EACCES


@pytest.mark.parametrize("changer_index", [0, 1])
def test_files_that_a_walk_has_listed_show_later_changes(directories, changer_index):
    for name in ("walked", "unlink", "rename", "write", "grow", "shrink", "chmod"):
        (directories[0] / name).mkdir()
        for index in range(3):
            (directories[0] / name / str(index)).write_text(str(index))
    time.sleep(1.2)  # Only a directory that has not changed for a second is cached.
    start_call(check_changes_after_walk, directories[0], directories[changer_index]).result()


def test_open_descriptor_sees_new_attributes(directories):
    first, second = directories
    (first / "file").touch()
    with open(second / "file", "rb") as file:
        for size in range(1, 50):
            os.truncate(first / "file", size)
            assert os.fstat(file.fileno()).st_size == size


def test_reader_that_follows_growing_file_sees_no_padding(directories):
    first, second = directories
    (first / "log").touch()
    with open(second / "log", "rb", buffering=0) as reader:
        for index in range(50):
            line = f"line {index}\n".encode() * index
            with open(first / "log", "ab") as writer:
                writer.write(line)
            assert reader.read() == line


def test_large_append_is_not_split_by_another_mount(directories):
    record_size = 3 * MIB + KIB

    def append_records(path, byte):
        with open(path, "ab", buffering=0) as file:
            for _ in range(12):
                assert file.write(byte * record_size) == record_size

    writers = [
        start_call(append_records, path / "log", byte) for path, byte in zip(directories, [b"a", b"b"], strict=True)
    ]
    for writer in writers:
        writer.result()
    content = (directories[0] / "log").read_bytes()
    records = [content[offset : offset + record_size] for offset in range(0, len(content), record_size)]
    assert sorted(record.count(b"a") for record in records) == [0] * 12 + [record_size] * 12


def test_large_append_is_not_split_when_another_thread_closes_the_file(directories):
    record_size = 4 * MIB

    def append_records(path, byte):
        with open(path, "ab", buffering=0) as file:
            writer = start_call(lambda: [file.write(byte * record_size) for _ in range(12)])
            while not writer.done():
                os.close(os.dup(file.fileno()))
            assert writer.result() == [record_size] * 12

    writers = [
        start_call(append_records, path / "log", byte) for path, byte in zip(directories, [b"a", b"b"], strict=True)
    ]
    for writer in writers:
        writer.result()
    content = (directories[0] / "log").read_bytes()
    counts = [content.count(b"a", offset, offset + record_size) for offset in range(0, len(content), record_size)]
    assert sorted(counts) == [0] * 12 + [record_size] * 12


def test_open_succeeds_while_another_mount_keeps_replacing_the_file(directories):
    first, second = directories
    (first / "target").touch()
    deadline = time.monotonic() + 5

    def replace_target():
        while time.monotonic() < deadline:
            (first / "new").touch()
            os.rename(first / "new", first / "target")

    writer = start_call(replace_target)
    while not writer.done():
        (second / "target").read_bytes()
    writer.result()


@pytest.mark.parametrize("change", ["rename", "chmod"])
def test_reply_of_a_stalled_mount_does_not_outlive_a_later_change(cluster, disk_faults, change):
    """The kernel starts a reply's timeout of 1 s when it gets the reply, not when the mount has made it."""
    for index in range(2):
        remote, local = (mount / f"directory{index}" for mount in cluster.mounts)
        remote.mkdir(0o755)
        for _ in range(3):  # Only repeated lookups get leases.
            descriptor = os.open(local, os.O_PATH)
            os.fstat(descriptor)
            os.close(descriptor)
        time.sleep(1.2)
        with disk_faults.delay_replies(1200):
            descriptor = os.open(local, os.O_PATH)
        try:
            if change == "rename":
                remote.rename(remote.with_suffix(".moved"))
                with raises_errno(errno.ENOENT):
                    os.close(os.open(local, os.O_PATH))
            else:
                remote.chmod(0o711)
                assert os.fstat(descriptor).st_mode & 0o777 == 0o711
        finally:
            os.close(descriptor)
