"""The errors of writebacks that the mount itself has started."""

import errno
import fcntl
import mmap
import os
import subprocess

import pytest

from support.errors import get_errno
from support.files import KIB, MIB


def fill_tier(file):
    """The policy releases no open file, so the tier stays full while `file` is open."""
    while get_errno(file.write, bytes(256 * KIB)) == 0 and get_errno(os.fsync, file.fileno()) == 0:
        pass
    get_errno(os.fsync, file.fileno())


@pytest.mark.cluster_options(fast_tier_capacity="8MiB", max_inline_file_size="0B")
@pytest.mark.parametrize("writeback_cause", ["msync", "stat", "unlock"])
def test_refused_stores_are_reported(cluster, writeback_cause):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"0" * MIB)
    with path.open("r+b", buffering=0) as file, (cluster.mounts[1] / "filler").open("wb", buffering=0) as filler:
        fill_tier(filler)
        fcntl.flock(file, fcntl.LOCK_EX)
        mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"1" * MIB
        if writeback_cause == "stat":
            other_path.stat()
        errors = [get_errno(fcntl.flock, file, fcntl.LOCK_UN)] if writeback_cause == "unlock" else []
        errors += [get_errno(mapping.flush), get_errno(os.fsync, file.fileno())]
        errors += [get_errno(mapping.close), get_errno(file.close)]
    assert any(errors) or other_path.read_bytes().count(b"0") == 0


@pytest.mark.cluster_options(fast_tier_capacity="8MiB", max_inline_file_size="0B")
def test_subprocess_does_not_consume_the_error_of_a_writeback(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"0" * MIB)
    with path.open("r+b", buffering=0) as file, (cluster.mounts[1] / "filler").open("wb", buffering=0) as filler:
        fill_tier(filler)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"1" * MIB
            subprocess.run(["true"], check=True)
        assert get_errno(file.close) == errno.ENOSPC
