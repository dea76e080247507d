"""Several processes run `echo hello >file` at the same time."""

import random
import time

import pytest

from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.waiting import start_call

RACE_SECONDS = 10
CONTENT = b"hello"


def overwrite_file(path):
    time.sleep(random.uniform(0, 0.01))
    return get_errno(path.write_bytes, CONTENT)


@requires_root
@pytest.mark.cluster_options(shards=1, movers=1)
@expect_failure("a hidden caller's write after O_TRUNC gives ESTALE beside two others on two mounts", strict=False)
def test_hidden_callers_overwrite_one_file_concurrently(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    first, second = (mount / "file" for mount in stopped_cluster.mounts)
    first.write_bytes(b"first")
    deadline = time.monotonic() + RACE_SECONDS
    while time.monotonic() < deadline:
        calls = [start_call(overwrite_file, path) for path in (first, first, second)]
        assert [call.result(30) for call in calls] == [0, 0, 0]
        assert second.read_bytes() == CONTENT
