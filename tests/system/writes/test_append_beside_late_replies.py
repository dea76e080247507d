"""RWF_APPEND at a size of the kernel that the mount does not expect."""

import errno
import os
import sys
import time

import pytest

from support.errors import get_errno
from support.files import append_bytes
from support.marks import requires_root
from support.worker_isolation import get_starvation_core

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)

CALL_AT_IDLE_PRIORITY = """
import os, sys
os.stat(sys.argv[1])
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
os.chmod(sys.argv[1], 0o600) if sys.argv[2] == "chmod" else os.link(sys.argv[1], sys.argv[1] + ".link")
os._exit(0)
"""


@pytest.mark.parametrize("call", ["chmod", "link"])
@pytest.mark.parametrize("callers", ["traceable", pytest.param("untraceable", marks=requires_root)])
def test_append_keeps_data_after_a_late_reply_about_the_closed_file(stopped_cluster, callers, call):
    """The kernel applies the size in the reply to `call` when its thread runs again, here after a later open."""
    cluster = stopped_cluster
    cluster.denies_tracing = callers == "untraceable"
    cluster.start_all()
    pin = ["taskset", "--cpu-list", str(get_starvation_core())]
    cluster.spawn(*pin, "sh", "-c", "while :; do :; done")
    end_time = time.monotonic() + 15
    for index in range(10):
        path, other_path = (mount / f"file-{index}" for mount in cluster.mounts)
        other_path.write_bytes(b"first\n")
        change_time = other_path.stat().st_ctime_ns
        process = cluster.spawn(*pin, sys.executable, "-Sc", CALL_AT_IDLE_PRIORITY, path, call)
        while other_path.stat().st_ctime_ns == change_time:
            time.sleep(0.001)
        append_bytes(other_path, b"other\n")
        descriptor = os.open(path, os.O_WRONLY)
        arguments = (descriptor, [b"own..\n"], 0, os.RWF_APPEND)
        if error_number := get_errno(os.pwritev, *arguments):
            assert (callers, error_number) == ("untraceable", errno.ESTALE)
            os.pwritev(*arguments)
        os.close(descriptor)
        assert process.wait() == 0
        assert other_path.read_bytes() == b"first\nother\nown..\n", f"round {index}"
        if time.monotonic() > end_time:
            break
