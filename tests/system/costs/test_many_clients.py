"""Thousands of library clients, each with its own connections and sessions."""

import math
import os
import time
from pathlib import Path

import pytest

from support.client_load import ClientLoad, run_phase
from support.metrics import find_free_address, scrape_metrics
from support.processes import get_resident_bytes
from support.waiting import start_call, wait_until

SHARD_COUNT = 4
LEASE_LIMIT_PER_SHARD = 200_000
QUEUE_SECONDS = 1.5


def create_memory_gauges(cluster):
    """Returns a function for each metadata server that measures its memory.

    A sanitizer replaces jemalloc, and its shadow memory and quarantine are resident. Then only the heap is measured.
    """
    servers = cluster.list_processes("meta")
    if "libjemalloc" in Path(f"/proc/{servers[0].pid}/maps").read_text():
        return [lambda pid=server.pid: get_resident_bytes(pid) for server in servers]
    cluster.kill(*servers)
    addresses = []
    for server in servers:
        addresses.append(find_free_address())
        cluster.start(server, env=os.environ | {"FIRN_METRICS_ADDRESS": addresses[-1]})
    cluster.start_all()
    return [lambda address=address: scrape_metrics(address)["firn_heap_bytes"] for address in addresses]


def count_remaining_leases(initial_status, status):
    """Counts the leases of `initial_status` on the shards whose term is the same in `status`. A new leader has none."""

    def get_term(shard):
        return max(replica.get("term", 0) for replica in shard["replicas"])

    pairs = zip(initial_status["shards"], status["shards"], strict=True)
    return sum(initial.get("leases_granted", 0) for initial, shard in pairs if get_term(initial) == get_term(shard))


@pytest.mark.load
@pytest.mark.timeout(1800)
def test_unlinked_files_leave_no_leases_and_no_memory(stopped_cluster, is_full_size):
    """No lease expires during this test, so only the unlinks can end them."""
    cluster = stopped_cluster
    client_count, files_per_round, live_count = (3000, 1_000_000, 50_000) if is_full_size else (300, 100_000, 5000)
    # The stores' caches fill during the first round, at either size.
    memory_options = {} if is_full_size else {"store_memory_limit": "16MiB"}
    cluster.start_all(shards=SHARD_COUNT, lease_duration="1h", **memory_options)
    memory_gauges = create_memory_gauges(cluster)
    sizes = {"clients": client_count, "files_per_round": files_per_round, "live_files": live_count}
    # In a failover a client may connect to all 8 servers, so 3,000 clients in one process need 24,000 descriptors.
    part_count = 2 if is_full_size else 1
    loads = [
        ClientLoad(cluster, "churn", readers=2, threads=2, parts=part_count, part=part, **sizes)
        for part in range(part_count)
    ]

    def count_leases():
        return cluster.get_status()["locks"]["granted"]

    def count_file_leases():
        """Leaves out the leases on directories, which the clients take only when they connect."""
        status = cluster.get_status()
        return status["locks"]["granted"] - count_remaining_leases(initial_status, status)

    for load in loads:
        load.wait_for_phase("connected")
    initial_status = cluster.get_status()
    assert initial_status["locks"]["sessions"] >= client_count * SHARD_COUNT
    lease_counts = [initial_status["locks"]["granted"]]
    memory_sizes = []
    for _ in range(2):
        phase = start_call(run_phase, loads, "round")
        wait_until(lambda: lease_counts.append(count_leases()) or phase.done(), "a round", 800, interval=0.5)  # noqa: B023
        phase.result()
        memory_sizes.append([measure_memory() for measure_memory in memory_gauges])
    # A client that has answered late gets no leases for some seconds, which would leave the unlinks less to revoke.
    deadline = time.monotonic() + 60
    while (cached_count := count_file_leases()) < 1.9 * live_count and time.monotonic() < deadline:
        time.sleep(4)
        run_phase(loads, "reopened", command="reopen")
    run_phase(loads, "unlinked")
    final_count = count_file_leases()
    print(f"leases: {lease_counts[0]} first, at most {max(lease_counts)}; on files {cached_count}, then {final_count}")
    print(f"bytes of memory after each round: {memory_sizes}")

    assert sum(load.wait_for_report()["verified_file_count"] for load in loads) == 2 * files_per_round
    assert max(lease_counts) < SHARD_COUNT * LEASE_LIMIT_PER_SHARD
    assert cached_count >= 1.9 * live_count
    # Each mount may have taken a lease on the root directory.
    assert final_count <= len(cluster.mounts)
    for first_size, second_size in zip(*memory_sizes, strict=True):
        assert second_size < 1.1 * first_size
    cluster.wait_until_empty()


@pytest.mark.load
@pytest.mark.cluster_options(shards=1)
def test_overloaded_shard_answers_every_call(cluster):
    """Calls wait longer than the timeout of one attempt, on a machine of any speed."""
    client_count = 500
    options = {"clients": client_count, "threads": 2, "rate": 300_000, "directories": 50}
    (step,) = ClientLoad(cluster, "mix", max_calls=2, step_seconds=3, **options).wait_for_report()["steps"]
    max_calls = math.ceil(QUEUE_SECONDS * step["achieved_rate"] / client_count)
    (step,) = ClientLoad(cluster, "mix", max_calls=max_calls, step_seconds=8, **options).wait_for_report()["steps"]
    assert step["dropped_count"] > 0
    assert cluster.get_status()["files"] == 0


@pytest.mark.load
def test_main_job_from_two_processes(cluster):
    options = {"clients": 200, "threads": 1, "parts": 2, "rate": 2000, "step_seconds": 3, "directories": 50}
    for load in [ClientLoad(cluster, "mix", part=part, **options) for part in range(2)]:
        (step,) = load.wait_for_report()["steps"]
        assert all(step["summary"][name]["count"] > 0 for name in ("stat", "create", "rename", "unlink"))
    assert cluster.get_status()["files"] == 0
    cluster.assert_fsck_passes()


@pytest.mark.load
def test_failover_needs_one_descriptor_for_each_client(stopped_cluster, is_full_size):
    """Each client uses every shard, and each shard has its own event loop."""
    cluster = stopped_cluster
    client_count, shard_count = (3000 if is_full_size else 500), 8
    descriptor_limit = 2 * client_count + 400
    cluster.launcher = ["prlimit", f"--nofile={descriptor_limit}"]
    cluster.start_all(shards=shard_count, meta_threads=shard_count + 1)
    options = {"clients": client_count, "threads": 2, "rate": 1000, "step_seconds": 10, "directories": 100}
    load = ClientLoad(cluster, "mix", **options)
    wait_until(lambda: cluster.get_status()["locks"]["sessions"] >= client_count * shard_count, "all sessions", 120)

    servers = cluster.list_processes("meta")
    with cluster.pause(cluster.find_leader()):
        time.sleep(6)
        descriptor_counts = [len(os.listdir(f"/proc/{server.pid}/fd")) for server in servers]
    print(f"descriptors: {descriptor_counts}")
    assert not load.wait_for_report()["failed_call_counts"]
    assert max(descriptor_counts) < client_count + 600
    assert not any("cannot accept a connection" in log for log in cluster.read_logs().values())
