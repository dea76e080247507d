"""An idle or lightly loaded cluster sleeps, with the default polling (journal/short-commit.md)."""

import time

import pytest

from support.marks import requires_root
from support.processes import count_wakeups, get_cpu_seconds

pytestmark = [requires_root, pytest.mark.cluster_options(mounts=1, shards=4, meta_threads=0)]

CALL_COUNT = 200


def measure_costs(processes, action):
    """Returns the elapsed seconds, and the CPU seconds and wakeups of `processes`."""

    def read_totals():
        pids = [process.pid for process in processes]
        return time.monotonic(), sum(map(get_cpu_seconds, pids)), sum(map(count_wakeups, pids))

    previous_totals = read_totals()
    action()
    return [total - previous for total, previous in zip(read_totals(), previous_totals, strict=True)]


def test_idle_and_lightly_loaded_processes_sleep(stopped_cluster, monkeypatch):
    monkeypatch.delenv("FIRN_POLL_MICROSECONDS", raising=False)
    cluster = stopped_cluster
    cluster.start_all()
    (cluster.mounts[0] / "first").touch()
    processes = cluster.list_processes()

    def create_files_slowly():
        for index in range(CALL_COUNT):
            (cluster.mounts[0] / str(index)).symlink_to("target")
            time.sleep(0.01)

    for action, call_count in (lambda: time.sleep(3), 0), (create_files_slowly, CALL_COUNT):
        seconds, cpu_seconds, wakeup_count = measure_costs(processes, action)
        print(f"{call_count} calls in {seconds:.1f} s: {cpu_seconds:.2f} s of CPU time, {wakeup_count} wakeups")
        assert wakeup_count < 3000 * seconds + 50 * call_count
        assert cpu_seconds < 0.5 * seconds + 0.005 * call_count
