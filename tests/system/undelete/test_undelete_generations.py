"""`firn undelete` chooses the right generation, and the right content of it."""

import os

import pytest

from reads.test_clock_skew import restart_with_clock_offset
from support.files import KIB, assert_same_bytes, create_directories
from support.waiting import map_in_parallel

pytestmark = pytest.mark.cluster_options(purge_delay="1h", mounts=1)


def test_fid_with_a_leading_zero_is_decimal(cluster):
    path = cluster.mounts[0] / "file"
    path.touch()
    fid = path.stat().st_ino
    path.unlink()
    cluster.run_firn("undelete", "--fid", f"0{fid}", path)
    assert path.exists()


def test_emptied_file_is_outdated(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 100 * KIB)
    path.write_bytes(b"")
    path.unlink()
    refusal = cluster.run_firn("undelete", path, check=False)
    assert (refusal.returncode, "--outdated" in refusal.stderr, path.exists()) == (1, True, False)
    assert "last archived" in cluster.run_firn("undelete", "--outdated", path).stderr
    assert_same_bytes(path.read_bytes(), content)


def test_newest_generation_returns_after_a_replacement_across_shards(cluster):
    """The replaced inode is on another shard than its name, which records its removal after the rename's reply."""
    directories = create_directories(cluster.mounts[0], 24)
    staging, kept, removed = directories[:8], directories[8:16], directories[16:]

    def create_files(directory):
        paths = [directory / str(index) for index in range(64)]
        for index, path in enumerate(paths):
            source = staging[index % len(staging)] / f"{directory.name}-{index}"
            source.touch(0o600)
            source.rename(path)
            path.with_suffix(".new").touch(0o400)
        return paths

    def replace_and_unlink(path):
        path.with_suffix(".new").rename(path)
        path.unlink()

    paths = [path for paths in map_in_parallel(create_files, kept + removed) for path in paths]
    map_in_parallel(replace_and_unlink, paths, thread_count=4)
    for directory in removed:
        directory.rmdir()
    cluster.run_firn("undelete", *(path for path in paths if path.parent in kept))
    cluster.run_firn("undelete", "-r", *removed)
    assert [path for path in paths if not path.exists() or os.stat(path).st_mode & 0o777 != 0o400] == []


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=3)
@pytest.mark.parametrize("offset_seconds", [0, 600])
def test_newest_generation_returns_from_a_recreated_directory(cluster, offset_seconds):
    """The server's clock goes back by `offset_seconds` between the two generations, which are on different shards."""
    path = cluster.mounts[0] / "run/file"
    restart_with_clock_offset(cluster, cluster.get_process("meta-0"), offset_seconds * 10**9)
    path.parent.mkdir()
    first_shard = path.parent.stat().st_ino >> 48
    path.touch(0o600)
    path.unlink()
    restart_with_clock_offset(cluster, cluster.get_process("meta-0"), 0)
    while path.parent.stat().st_ino >> 48 == first_shard:
        path.parent.rmdir()
        path.parent.mkdir()
    path.touch(0o400)
    fid = path.stat().st_ino
    path.unlink()

    if offset_seconds == 0:
        cluster.run_firn("undelete", path)
    else:
        for arguments in ([path], ["-r", path.parent]):
            refusal = cluster.run_firn("undelete", *arguments, check=False)
            assert (refusal.returncode, "--fid" in refusal.stderr, path.exists()) == (1, True, False)
        cluster.run_firn("undelete", "--fid", fid, path)

    assert path.stat().st_mode & 0o777 == 0o400
