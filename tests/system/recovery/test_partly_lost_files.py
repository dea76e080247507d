"""A restore keeps what is left of a file whose data is only partly stored (docs/operators/recovery.md)."""

import errno
import json
import os

import pytest

from support.errors import get_errno
from support.files import KIB, append_bytes, make_content
from support.marks import requires_root
from support.recovery import run_operator_command, swap_metadata_disks, wait_for_chunk_bytes
from support.users import OTHER_USER, OWNER
from support.waiting import wait_until

SIZE = 200 * KIB
HEAD, MIDDLE, TAIL = (make_content(seed, SIZE) for seed in ("head", "middle", "tail"))

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]


def create_backup(cluster):
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")


def restore_backup(cluster, is_interrupted=False):
    """Returns the path in lost+found, or None, for each kind in the report, which may describe only `/file`."""
    swap_metadata_disks(cluster)
    arguments = ["backup", "restore", "--json", cluster.scratch_directory / "backup"]
    if is_interrupted:
        # The command fails when it flushes the report, after all changes and before it finishes a shard.
        with open("/dev/full", "wb") as output:
            config = ["--config", cluster.directory / "firn.toml"]
            assert cluster.spawn(cluster.binary_directory / "firn", *arguments, *config, stdout=output).wait(60) == 1
    _, *lines, _ = map(json.loads, run_operator_command(cluster, *arguments).stdout.splitlines())
    assert {line["path"] for line in lines} == {"/file"}
    paths = {line["kind"]: line.get("lost_found_path") for line in lines}
    assert len(paths) == len(lines)
    assert not (cluster.mounts[0] / "file").exists()
    return {kind: path and cluster.mounts[0] / path[1:] for kind, path in paths.items()}


def read_part(path, index):
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)  # A readahead would wait for the missing chunk.
        return os.pread(file.fileno(), SIZE, index * SIZE)


@pytest.mark.parametrize(("has_older_version", "is_interrupted"), [(False, False), (True, True)])
def test_surviving_chunks_are_in_lost_found(cluster, has_older_version, is_interrupted):
    path = cluster.mounts[0] / "file"
    path.write_bytes(HEAD)
    os.chown(path, OWNER.uid, OWNER.gid)
    if has_older_version:
        cluster.run_firn("hsm", "archive", "--wait", path)
    append_bytes(path, MIDDLE)
    append_bytes(path, TAIL)
    create_backup(cluster)
    os.truncate(path, 2 * SIZE)
    wait_for_chunk_bytes(cluster, 2 * SIZE)

    paths = restore_backup(cluster, is_interrupted)

    damaged_path = paths.pop("damaged")
    assert [OWNER.call(read_part, damaged_path, index) for index in (0, 1)] == [HEAD, MIDDLE]
    assert get_errno(read_part, damaged_path, 2) == errno.EIO
    assert OTHER_USER.call(get_errno, read_part, damaged_path, 0) == errno.EACCES
    os.truncate(damaged_path, 2 * SIZE)
    cluster.archive_and_release(damaged_path)
    assert damaged_path.read_bytes() == HEAD + MIDDLE
    contents = {kind: OWNER.call(other_path.read_bytes) for kind, other_path in paths.items()}
    assert contents == ({"older_version": HEAD} if has_older_version else {})
    cluster.run_firn("fsck", cluster.mounts[0])


def test_partly_released_file_keeps_its_copy_and_its_surviving_chunks(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, SIZE)
    append_bytes(path, MIDDLE)
    append_bytes(path, TAIL)
    create_backup(cluster)
    os.truncate(path, 2 * SIZE)
    wait_for_chunk_bytes(cluster, SIZE)

    (damaged_path,) = restore_backup(cluster).values()

    assert [read_part(damaged_path, index) for index in (1, 0)] == [MIDDLE, content]
    assert get_errno(read_part, damaged_path, 2) == errno.EIO


def test_file_is_not_released_onto_bad_copies(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(HEAD)
    append_bytes(path, MIDDLE)
    cluster.run_firn("hsm", "archive", "--wait", path)
    create_backup(cluster)
    os.truncate(path, SIZE)
    wait_for_chunk_bytes(cluster, SIZE)
    for volume in cluster.directory.glob("data/archive-*/volumes/*/*"):
        os.truncate(volume, 0)

    assert read_part(restore_backup(cluster)["damaged"], 0) == HEAD


@pytest.mark.cluster_options(purge_delay="1s")
@pytest.mark.parametrize("keeps_chunk", [False, True])
def test_data_on_top_of_a_purged_copy_is_kept(cluster, keeps_chunk):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, SIZE)
    append_bytes(path, MIDDLE)
    create_backup(cluster)
    if keeps_chunk:
        cluster.kill(*cluster.list_processes("archive"))
        for node in cluster.list_processes("archive"):
            cluster.wipe(node)
            cluster.start(node)
        damaged_path = restore_backup(cluster)["damaged"]
        assert read_part(damaged_path, 1) == MIDDLE
        assert get_errno(read_part, damaged_path, 0) == errno.EIO
        damaged_path.unlink()
    else:
        path.unlink()
        wait_until(lambda: sum(volume["live_bytes"] for volume in cluster.list_volumes()) == 0, "the purge", 60)
        wait_for_chunk_bytes(cluster, 0)
        assert restore_backup(cluster) == {"lost": None}
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("kept_count", [0, 1])
def test_file_whose_chunks_span_pages_is_kept_only_if_one_survives(cluster, kept_count):
    path = cluster.mounts[0] / "file"
    chunk_size, stride = 68 * KIB, 8 * 1024 * KIB  # The gaps prevent a compaction.
    with path.open("wb", buffering=0) as file:
        for index in range(1100):
            os.pwrite(file.fileno(), HEAD[:chunk_size], index * stride)
            os.fsync(file)
    create_backup(cluster)
    os.truncate(path, kept_count * stride)
    wait_for_chunk_bytes(cluster, kept_count * chunk_size)

    assert list(restore_backup(cluster)) == ["damaged" if kept_count else "lost"]
