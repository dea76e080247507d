"""Files that only an O_PATH descriptor refers to, as a bind mount of a file does."""

import errno
import os
import time
from pathlib import Path

import pytest

from support.errors import raises_errno
from support.waiting import wait_until


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH], ids=["open", "path"])
def test_replaced_file_stays_readable_unless_only_o_path_refers_to_it(cluster, flags):
    directory, other_directory = cluster.mounts
    (other_directory / "file").write_bytes(b"old")
    (other_directory / "new").write_bytes(b"new")
    descriptor = os.open(directory / "file", flags)
    try:
        (other_directory / "new").rename(other_directory / "file")
        time.sleep(3)  # The shard frees the file once the writer's mount has reported its close.
        wait_until(lambda: cluster.get_status()["orphans"] == (flags == os.O_RDONLY), "only an open file to remain")
        path = Path(f"/proc/self/fd/{descriptor}")
        if flags == os.O_PATH:
            with raises_errno(errno.ESTALE):
                path.read_bytes()
        else:
            assert path.read_bytes() == b"old"
    finally:
        os.close(descriptor)
