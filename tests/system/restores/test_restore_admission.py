"""A restore that waits for space ends, and does not keep the others from the space that is free."""

import errno
import itertools
import os
import threading

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, create_directories, make_content, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import call_within, start_call, wait_until

pytestmark = pytest.mark.cluster_options(shards=2, mounts=1, fast_tier_capacity="40MiB")


def create_released_files(cluster):
    """Returns a large file, and small ones on both shards."""
    mount = cluster.mounts[0]
    small_paths = [directory / "small" for directory in create_directories(mount, 2)]
    for path in small_paths:
        write_file(path, 256 * KIB)
    write_file(mount / "large", 24 * MIB)
    cluster.archive_and_release(mount)
    return mount / "large", small_paths


@pytest.fixture
def slow_writer(cluster):
    """Closes a new file several times a second, so that the policy always has something to archive or release."""
    stop = threading.Event()

    def write_files():
        for index in itertools.takewhile(lambda _: not stop.wait(0.3), itertools.count()):
            write_file(cluster.mounts[0] / f"output{index}", 100 * KIB)

    writers = []
    yield lambda: writers.append(start_call(write_files))
    stop.set()
    for writer in writers:
        writer.result(30)


def test_restore_that_cannot_fit_beside_pinned_data_fails_while_files_are_written(cluster, slow_writer):
    large_path, small_paths = create_released_files(cluster)
    write_file(cluster.mounts[0] / "pinned", 18 * MIB)
    cluster.run_firn("hsm", "restore", "--pin", "1d", cluster.mounts[0] / "pinned")
    slow_writer()
    reader = start_call(large_path.read_bytes)
    wait_until(lambda: reader.done() or cluster.get_state(large_path)["action"] == "restore", "the large restore")
    for path in small_paths:
        assert len(call_within(30, path.read_bytes)) == 256 * KIB
    assert get_errno(reader.result, 30) == errno.ENOSPC


def test_small_restores_pass_one_whose_space_needs_a_down_archive_node(cluster):
    large_path, small_paths = create_released_files(cluster)
    write_file(cluster.mounts[0] / "resident", 18 * MIB)
    cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "resident")
    node = cluster.get_process("archive-0")
    cluster.kill(node)
    reader = cluster.start_blocked_reader(large_path)
    cluster.run_firn("hsm", "restore", "--wait", *small_paths, timeout=30)
    assert not reader.done()
    cluster.start(node)
    assert len(reader.result(60)) == 24 * MIB


@requires_root
@pytest.mark.cluster_options(restore_grace_time="1s")
def test_restores_from_a_down_archive_node_keep_no_space_from_others(cluster):
    mount = cluster.mounts[0]
    contents = {f"imported{index}": make_content(index, 2 * MIB) for index in range(24)}
    run_import(cluster, format_manifest(write_volumes(cluster, contents, (0,))))
    cluster.create_released_file("file", 10 * MIB)
    node = cluster.get_process("archive-0")
    cluster.kill(node)
    cluster.run_firn("hsm", "restore", *(mount / name for name in contents))
    cluster.run_firn("hsm", "restore", "--wait", mount / "file", timeout=30)
    cluster.start(node)
    status = cluster.wait_until_idle()
    assert (status["restores_completed"], status["restores_failed"]) == (len(contents) + 1, 0)


@pytest.mark.cluster_options(restore_grace_time="1s")
def test_partly_released_files_that_fill_the_tier_are_archived_and_released(cluster):
    file_size = 9 * MIB + 512 * KIB
    contents = {cluster.mounts[0] / name: cluster.create_released_file(name, file_size) for name in "abcd"}
    with cluster.pause(*cluster.list_processes("mover")):
        for path, content in contents.items():
            with path.open("r+b") as file:
                file.seek(4 * KIB)
                file.write(content[: -4 * KIB])
    wait_until(lambda: cluster.get_status()["fast_tier"]["resident_bytes"] <= 34 * MIB, "a release", 60, 0.5)
    for path, content in contents.items():
        assert_same_bytes(call_within(60, path.read_bytes), content[: 4 * KIB] + content[: -4 * KIB])


def test_truncated_stub_is_restored_although_its_object_exceeds_the_capacity(cluster):
    content = cluster.create_released_file("file", 12 * MIB)
    cluster.restart_all(fast_tier_capacity="8MiB")
    os.truncate(cluster.mounts[0] / "file", 1000)
    assert_same_bytes(call_within(30, (cluster.mounts[0] / "file").read_bytes), content[:1000])
