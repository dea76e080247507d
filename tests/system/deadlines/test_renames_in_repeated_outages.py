"""A rename across directories waits for its path walk, the kernel's mount-wide rename lock, and its requests."""

import os
import threading
import time

import pytest

from support import partition
from support.marks import requires_root
from support.timed_calls import time_calls
from support.waiting import start_call

OUTAGE_SECONDS = 8
# Together, these allow a few requests of each call between two outages.
UPTIME_SECONDS = 1.2
LINK_DELAY = 0.2
DEPTHS = (2, 3, 1) * 6

pytestmark = requires_root


def repeat_outages(cluster, server, stop_event):
    while not stop_event.is_set():
        with cluster.pause(server):
            stop_event.wait(OUTAGE_SECONDS)
        stop_event.wait(UPTIME_SECONDS)


@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1, mounts=1)
def test_rename_across_directories_ends_during_repeated_outages(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    mount, server = cluster.get_process("mount-0"), cluster.get_process("meta-0")
    renames = []
    for index, depth in enumerate(DEPTHS):
        paths = [cluster.mounts[0] / f"{name}-{index}" / ("child/" * depth + name) for name in ("source", "target")]
        for path in paths:
            path.parent.mkdir(parents=True)
        os.mknod(paths[0])
        renames.append(paths)
    stop_event = threading.Event()
    with partition.slow_down_link(cluster, mount, delay=LINK_DELAY), time_calls(cluster) as calls:
        outages = start_call(repeat_outages, cluster, server, stop_event)
        try:
            time.sleep(1)
            for paths in renames:
                calls.start_call(os.rename, *paths, interval=0.3)
            calls.wait_for_errnos()
        finally:
            stop_event.set()
            outages.result()
