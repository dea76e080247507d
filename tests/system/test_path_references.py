"""Files that only an O_PATH descriptor refers to, as a bind mount of a file does."""

import os
import time

import pytest

from support.marks import expect_failure
from support.waiting import wait_until

STALE_REFERENCE = expect_failure("a replaced file gives ESTALE through O_PATH or a bind mount", raises=OSError)


@pytest.mark.parametrize(
    "flags", [pytest.param(os.O_RDONLY, id="open"), pytest.param(os.O_PATH, id="path", marks=STALE_REFERENCE)]
)
def test_replaced_file_stays_readable(cluster, flags):
    directory, other_directory = cluster.mounts
    (other_directory / "file").write_bytes(b"old")
    (other_directory / "new").write_bytes(b"new")
    descriptor = os.open(directory / "file", flags)
    try:
        (other_directory / "new").rename(other_directory / "file")
        time.sleep(3)  # The shard frees the file once the writer's mount has reported its close.
        wait_until(lambda: cluster.get_status()["orphans"] == (flags == os.O_RDONLY), "only an open file to remain")
        with open(f"/proc/self/fd/{descriptor}", "rb") as file:
            assert file.read() == b"old"
    finally:
        os.close(descriptor)
