"""Namespace calls on a file whose restore is stuck, with a reader waiting for it."""

import dataclasses
import errno
import os
import random
import subprocess
import time
from collections.abc import Callable

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, append_bytes, assert_same_bytes, create_tree, make_content
from support.marks import parametrize_handler_threads
from support.waiting import call_within, map_in_parallel, start_call

CALL_TIMEOUT = 2
CONTENT = make_content("released", 100 * KIB)
OTHER_CONTENT = b"another file"
SUFFIX = b"appended"
TRUNCATED_SIZE = 1000


@dataclasses.dataclass
class Race:
    """`operation` gets a directory with the released `file`, the resident `other` and the empty `subdirectory`."""

    operation: Callable
    expected_files: dict[str, bytes]
    # What the reader may get. Empty if the restore must be cancelled.
    reader_contents: tuple[bytes, ...] = (CONTENT,)


def stat_file(directory):
    assert (directory / "file").stat().st_size == len(CONTENT)


def open_file(directory):
    for flags in (os.O_RDONLY, os.O_RDWR):
        os.close(os.open(directory / "file", flags))


def change_mode(directory):
    (directory / "file").chmod(0o600)
    assert (directory / "file").stat().st_mode & 0o777 == 0o600


def list_directory(directory):
    listing = subprocess.run(["ls", "-l", directory], check=True, capture_output=True, text=True).stdout
    assert f" {len(CONTENT)} " in listing


def link_and_unlink(directory):
    os.link(directory / "file", directory / "subdirectory/link")
    os.unlink(directory / "file")


def make_rename(source, target):
    return lambda directory: os.rename(directory / source, directory / target)


UNCHANGED = {"file": CONTENT, "other": OTHER_CONTENT}
RACES = {
    "stat": Race(stat_file, UNCHANGED),
    "open": Race(open_file, UNCHANGED),
    "chmod": Race(change_mode, UNCHANGED),
    "ls": Race(list_directory, UNCHANGED),
    "link": Race(lambda directory: os.link(directory / "file", directory / "link"), UNCHANGED | {"link": CONTENT}),
    "link_and_unlink": Race(link_and_unlink, {"subdirectory/link": CONTENT, "other": OTHER_CONTENT}),
    "append": Race(
        lambda directory: append_bytes(directory / "file", SUFFIX),
        UNCHANGED | {"file": CONTENT + SUFFIX},
        (CONTENT, CONTENT + SUFFIX),
    ),
    "truncate": Race(
        lambda directory: os.truncate(directory / "file", TRUNCATED_SIZE),
        UNCHANGED | {"file": CONTENT[:TRUNCATED_SIZE]},
        (CONTENT, CONTENT[:TRUNCATED_SIZE]),
    ),
    "rename": Race(make_rename("file", "renamed"), {"renamed": CONTENT, "other": OTHER_CONTENT}),
    "rename_between_directories": Race(
        make_rename("file", "subdirectory/file"), {"subdirectory/file": CONTENT, "other": OTHER_CONTENT}
    ),
    "rename_over_other": Race(make_rename("file", "other"), {"other": CONTENT}),
    "rename_over_released": Race(make_rename("other", "file"), {"file": OTHER_CONTENT}, ()),
    "unlink": Race(lambda directory: os.unlink(directory / "file"), {"other": OTHER_CONTENT}, ()),
}


def create_race_directory(cluster, directory):
    (directory / "subdirectory").mkdir(parents=True)
    (directory / "other").write_bytes(OTHER_CONTENT)
    (directory / "file").write_bytes(CONTENT)
    cluster.archive_and_release(directory / "file")


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@parametrize_handler_threads
@pytest.mark.parametrize("race", RACES.values(), ids=RACES)
def test_call_does_not_wait_for_restore(cluster, race):
    reader_mount = cluster.mounts[0]
    mounts_by_directory = {"same_mount": reader_mount, "other_mount": cluster.mounts[1]}
    for name in mounts_by_directory:
        create_race_directory(cluster, reader_mount / name)

    with cluster.pause_archive():
        readers = [cluster.start_blocked_reader(reader_mount / name / "file") for name in mounts_by_directory]
        for (name, mount), reader in zip(mounts_by_directory.items(), readers, strict=True):
            call_within(CALL_TIMEOUT, race.operation, mount / name)
            if race.reader_contents:
                assert not reader.done()
            else:
                with raises_errno(errno.ESTALE):
                    reader.result(CALL_TIMEOUT)

    if race.reader_contents:
        assert all(reader.result(30) in race.reader_contents for reader in readers)
    status = cluster.wait_until_idle()
    outcomes = (status["restores_completed"], status["restores_cancelled"], status["restores_failed"])
    assert outcomes == ((2, 0, 0) if race.reader_contents else (0, 2, 0))
    for name in mounts_by_directory:
        assert all(read_tree(mount / name) == race.expected_files for mount in cluster.mounts)
    cluster.assert_fsck_passes()


@parametrize_handler_threads
def test_restore_does_not_overwrite_new_file_of_same_name(cluster):
    content = cluster.create_released_file("file", 100 * KIB)
    first, second = cluster.mounts
    with cluster.pause_archive():
        reader = cluster.start_blocked_reader(first / "file")
        call_within(CALL_TIMEOUT, os.rename, second / "file", second / "renamed")
        call_within(CALL_TIMEOUT, (second / "file").write_bytes, OTHER_CONTENT)
    assert_same_bytes(reader.result(30), content)
    assert read_tree(first) == {"renamed": content, "file": OTHER_CONTENT}


@parametrize_handler_threads
def test_restore_does_not_undo_rewrite(cluster):
    cluster.create_released_file("file", 100 * KIB)
    first, second = cluster.mounts
    with cluster.pause_archive():
        cluster.run_firn("hsm", "restore", first / "file")
        call_within(CALL_TIMEOUT, (second / "file").write_bytes, OTHER_CONTENT)
        assert call_within(CALL_TIMEOUT, (first / "file").read_bytes) == OTHER_CONTENT
    cluster.wait_until_idle()
    assert (first / "file").read_bytes() == OTHER_CONTENT
    cluster.assert_fsck_passes()


@parametrize_handler_threads
def test_removal_at_any_point_of_restore_has_one_outcome(cluster):
    file_size = 64 * KIB
    first, second = cluster.mounts
    paths = create_tree(cluster.mounts, "tree", 200, file_size, files_per_directory=10)
    cluster.archive_and_release(first / "tree")

    def race_reader_and_unlink(path):
        with (first / path).open("rb") as file:
            reader = start_call(file.read)
            time.sleep(random.Random(path).expovariate(10))
            call_within(CALL_TIMEOUT, os.unlink, second / path)
            error_number = get_errno(reader.result, 30)
        assert error_number in (0, errno.ESTALE)
        if error_number == 0:
            assert_same_bytes(reader.result(), make_content(path, file_size))
        return error_number == 0

    successful_read_count = sum(map_in_parallel(race_reader_and_unlink, paths, thread_count=8))
    status = cluster.wait_until_idle()
    assert successful_read_count <= status["restores_completed"]
    assert status["restores_completed"] + status["restores_cancelled"] <= len(paths)
    assert status["restores_failed"] == 0
    assert read_tree(first) == {}
    cluster.run_firn("rm", "-r", first / "tree")
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()
