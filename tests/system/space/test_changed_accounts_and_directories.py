"""The quota of an open file that changes its account, and the deleted files of a directory that is created again."""

import errno
import os

import pytest

from support.marks import requires_root
from support.users import OWNER

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]

BYTES_LIMIT = 1 << 20
BLOCK_SIZE = 1 << 16


@pytest.mark.parametrize("is_open", [False, True])
def test_writes_below_the_limit_are_kept_after_fchown(cluster, is_open):
    cluster.run_firn("quota", "set", "--user", OWNER.uid, "--bytes", f"{BYTES_LIMIT}B", cluster.mounts[0])
    path = cluster.mounts[0] / "file"
    path.touch()
    if not is_open:
        os.chown(path, OWNER.uid, OWNER.gid)

    def exceed_limit():
        with open(path, "r+b", buffering=0) as file:
            os.fchown(file.fileno(), OWNER.uid, OWNER.gid)
            for _ in range(BYTES_LIMIT // BLOCK_SIZE + 1):
                file.write(b"x" * BLOCK_SIZE)

    with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
        exceed_limit()
    assert path.stat().st_size == BYTES_LIMIT


@pytest.mark.parametrize("is_recreated", [False, True])
def test_listing_has_the_files_of_each_deleted_directory(cluster, is_recreated):
    directory = cluster.mounts[0] / "output"
    directory.mkdir()
    (directory / "result").write_bytes(b"content")
    cluster.run_firn("hsm", "archive", "--wait", directory / "result")
    cluster.run_firn("rm", "-r", directory)
    if is_recreated:
        directory.mkdir()
        directory.rmdir()
    assert "output/result" in cluster.run_firn("undelete", "-r", "--list", cluster.mounts[0]).stdout
