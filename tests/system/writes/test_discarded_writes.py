"""Which descriptors report buffered writes that a shard has refused."""

import errno
import os
import time

from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import wait_until

QUOTA_UID = 61510


@requires_root
def test_fsync_reports_a_discard_that_no_descriptor_has_reported(cluster):
    path, other_path = cluster.mounts[0] / "file", cluster.mounts[1] / "other"
    for new_path in (path, other_path):
        new_path.touch()
        os.chown(new_path, QUOTA_UID, QUOTA_UID)
    cluster.run_firn("quota", "set", "--user", QUOTA_UID, "--bytes", "4MiB", cluster.mounts[0])
    time.sleep(1.5)  # Every shard knows a limit after 1 s.
    writer = os.open(path, os.O_WRONLY)
    try:
        os.write(writer, bytes(MIB))
        os.truncate(other_path, 4 * MIB)
        wait_until(lambda: os.fstat(writer).st_size == 0, "the discard of the write")
        with path.open("rb") as file:
            assert get_errno(os.fsync, file.fileno()) == errno.EDQUOT
    finally:
        get_errno(os.close, writer)
