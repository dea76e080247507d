"""A thread that has looked up a busy file and then blocks outside the mount, which must not count as its waiter."""

import os
import time

import pytest

from support.errors import get_errno

# Exceeds the time for which a call may wait for a file's lock.
LOGGING_DURATION = 18


@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=1, movers=1)
def test_log_is_writable_while_another_opener_waits_for_a_fifo(cluster):
    log_path, fifo_path = cluster.mounts[0] / "job.log", cluster.scratch_directory / "fifo"
    os.mkfifo(fifo_path)
    with log_path.open("ab", buffering=0) as log:
        cluster.spawn("sh", "-c", 'exec cat >>"$0" <"$1"', log_path, fifo_path)
        error_numbers = set()
        deadline = time.monotonic() + LOGGING_DURATION
        while time.monotonic() < deadline:
            error_numbers |= {get_errno(log.write, b"line\n"), get_errno(os.fsync, log.fileno())}
            time.sleep(0.05)
        error_numbers.add(get_errno(log_path.chmod, 0o600))
    assert error_numbers == {0}
