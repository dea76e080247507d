"""A mount whose requests and reads of /proc are counted."""

import collections
import contextlib
import os
import re
from pathlib import Path

from support.metrics import find_free_address, scrape_metrics


class MeteredMount:
    """Restarts the second mount of `cluster`, which thus has empty caches."""

    def __init__(self, cluster, invalidates_only_times=True, **variables):
        process, self.address = cluster.get_process("mount-1"), find_free_address()
        cluster.kill(process)
        variables |= {"FIRN_METRICS_ADDRESS": self.address, "FIRN_INVALIDATE_ONLY_TIMES": str(invalidates_only_times)}
        cluster.start(process, env=os.environ | variables)
        self.path = cluster.mounts[1]
        self.keeps_permissions = "will cost two more requests" not in str(cluster.read_logs())
        self.has_inner_root = f" /.firn-root {self.path} " in Path("/proc/self/mountinfo").read_text()

    def read_counts(self):
        """By opcode, by what has served the FUSE requests, by method and by file in /proc."""
        pattern = (
            r'firn_(fuse_requests_total|proc_reads_total|rpc_duration_seconds_count)\{.*(opcode|file|method)="(\w+)"'
        )
        counts = collections.Counter()
        for series, value in scrape_metrics(self.address).items():
            if match := re.match(pattern, series):
                counts[match[3]] += value
            if match := re.search(r'served_by="(\w+)"', series):
                counts[match[1]] += value
        return counts

    @contextlib.contextmanager
    def count_costs(self):
        costs, start_counts = collections.Counter(), self.read_counts()
        yield costs
        costs.update(self.read_counts() - start_counts)
