"""A storage node cannot open or remove one segment or volume, as after the corruption of its inode."""

import contextlib
import ctypes
import shutil
import time
from pathlib import Path

import pytest

from support.disk_faults import DiskFaults
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=1)

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def list_numbered_files(node, root="segments"):
    return sorted(Path(node.data_dir).glob(f"{root}/*/*"))


def exchange_paths(first_path, second_path):
    assert ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(first_path), AT_FDCWD, bytes(second_path), RENAME_EXCHANGE) == 0


@contextlib.contextmanager
def replace_with_directory(path):
    """Makes open and unlink of `path` fail with EISDIR."""
    other_path = path.parents[3] / "exchanged"
    other_path.mkdir()
    exchange_paths(path, other_path)
    yield
    exchange_paths(path, other_path)


@pytest.mark.parametrize("is_unopenable", [False, True], ids=["missing", "unopenable"])
def test_chunks_of_lost_segments_are_repaired(cluster, is_unopenable):
    for name in ("first", "second"):
        write_file(cluster.mounts[0] / name, 2 * MIB)
    node = cluster.get_process("data-0")

    def is_replicated():
        status = cluster.get_status()["data"]
        return status["bytes_used"] >= 3 * 4 * MIB and not status["unconfirmed_chunks"]

    def is_repaired():
        status = cluster.get_status()["data"]
        return status["chunks_repaired"] >= 2 and not status["is_reconciling"]

    wait_until(is_replicated, "three replicas of each chunk", 60)
    time.sleep(4)  # The node syncs its index 2 s after a write, and then does not replay the segments.
    cluster.kill(node)
    segments = sorted(Path(node.data_dir).glob("segments/*/*"))
    for segment in segments:
        segment.unlink()
    if is_unopenable:
        segments[0].symlink_to(segments[0].name)  # ELOOP instead of the EUCLEAN of a corrupt inode.
    cluster.start(node)
    wait_until(is_repaired, "the repair of both chunks", 15 if is_unopenable else 60)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(data_nodes=1, mounts=2)
@pytest.mark.parametrize("has_index", [False, True])
def test_only_replica_is_intact_after_a_transient_open_error(cluster, has_index):
    contents = {name: write_file(cluster.mounts[0] / name, MIB) for name in ("first", "second")}
    node = cluster.get_process("data-0")
    time.sleep(4 if has_index else 0)
    cluster.kill(node)
    if not has_index:
        shutil.rmtree(Path(node.data_dir) / "index")
    with replace_with_directory(list_numbered_files(node)[0]):
        cluster.start(node)
        assert_same_bytes((cluster.mounts[1] / "second").read_bytes(), contents["second"])
        assert "missing or bad" in cluster.run_firn("fsck", cluster.mounts[0], check=False).stdout
    cluster.assert_fsck_passes()
    assert_same_bytes((cluster.mounts[1] / "first").read_bytes(), contents["first"])


@pytest.mark.cluster_options(data_nodes=1)
def test_unremovable_segment_delays_no_other_removal(cluster):
    paths = [cluster.mounts[0] / f"file{index}" for index in range(3)]
    for path in paths:
        write_file(path, MIB)
    node = cluster.get_process("data-0")
    segment = list_numbered_files(node)[0]
    with replace_with_directory(segment):
        for path in paths:
            path.unlink()
        wait_until(lambda: list_numbered_files(node) == [segment], "the removal of the other segments", 60)
    wait_until(lambda: not list_numbered_files(node), "the removal of the last segment", 60)


@pytest.mark.cluster_options(data_nodes=1, mounts=2)
def test_unreadable_segment_delays_no_other_compaction(cluster):
    def write_files(prefix):
        names = [f"{prefix}{index}" for index in range(8)]
        return {name: write_file(cluster.mounts[0] / name, 100 * KIB) for name in names}

    contents = write_files("first")
    cluster.stop_all()  # Seals the shared segment.
    faults = DiskFaults(cluster)
    cluster.start_all()
    contents |= write_files("second")
    node = cluster.get_process("data-0")
    half_dead_segment, quarter_dead_segment = list_numbered_files(node)
    with replace_with_directory(half_dead_segment), faults.inject("available", MIB, node):
        for name in list(contents)[2:10]:
            (cluster.mounts[0] / name).unlink()
            del contents[name]
        wait_until(lambda: not quarter_dead_segment.exists(), "the compaction of the readable segment", 60)
    wait_until(lambda: not half_dead_segment.exists(), "the compaction of the other segment", 60)
    cluster.assert_fsck_passes()
    for name, content in contents.items():
        assert_same_bytes((cluster.mounts[1] / name).read_bytes(), content)


@pytest.mark.cluster_options(archive_volume_size="1MiB", purge_delay="1s")
def test_unremovable_volume_delays_no_other_removal(cluster):
    names = [f"file{index}" for index in range(3)]
    for name in names:
        cluster.create_released_file(name, 2 * MIB)
    node = cluster.get_process("archive-0")
    volume, *other_volumes = list_numbered_files(node, "volumes")
    assert other_volumes
    with replace_with_directory(volume):
        for name in names:
            (cluster.mounts[0] / name).unlink()
        wait_until(lambda: list_numbered_files(node, "volumes") == [volume], "the removal of the other volumes", 60)
        result = cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], int(volume.name, 16), check=False)
        assert result.returncode == 1
        assert "cannot remove" in result.stderr
    wait_until(lambda: not list_numbered_files(node, "volumes"), "the removal of the last volume", 60)
