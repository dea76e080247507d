"""The main job while one process fails, or all of them."""

import contextlib
import json
import subprocess
import time

import pytest

from support.campaign import Campaign
from support.cluster import COLLECTION_TIMEOUT
from support.marks import parametrize_handler_threads, requires_root
from support.partition import create_network_namespace, cut_off, restart_isolatable
from support.waiting import wait_until

# Small volumes let all drives share the restore of a small dataset.
# The small files that the load creates must reach the data nodes.
CLUSTER_OPTIONS = {"archive_volume_size": "2MiB", "max_inline_file_size": "0B"}
pytestmark = [pytest.mark.load, pytest.mark.timeout(360), pytest.mark.cluster_options(**CLUSTER_OPTIONS)]

CALL_TIMEOUT_MS = 10_000
# Longer than a call may take, so a call that waits for the failed process to return fails the test.
FAULT_SECONDS = 12
SETTLE_SECONDS = 3
RESTORE_SECONDS = 20
REDUCED_RATE = 500
FAST_BANDWIDTH = "400MiB"
LOAD_OPTIONS = {"restore": True, "create_size": "1KiB"}


@pytest.fixture(scope="session")
def measured_rates():
    return []


@pytest.fixture
def get_rate(request, is_full_size, measured_rates):
    """Returns a function that gives the load for a running cluster: at full size, 80% of the highest rate held."""

    def get_or_measure_rate(cluster):
        if rate := request.config.getoption("fault_rate"):
            return rate
        if is_full_size and not measured_rates:
            options = LOAD_OPTIONS | {
                "duration": "12s",
                "step_duration": "1.5s",
                "hold_duration": "1.5s",
                "initial_rate": 1000,
            }
            campaign = Campaign(cluster, cluster.mounts[:2], **options)
            cluster.restart_all(archive_bandwidth=campaign.compute_bandwidth(16))
            campaign.start_load()
            measured_rates.append(0.8 * campaign.wait_for_report()["held_rate"])
            cluster.run_firn("rm", "-r", *cluster.mounts[0].iterdir())
            cluster.restart_all(archive_bandwidth=FAST_BANDWIDTH)
        return max([REDUCED_RATE, *measured_rates])

    return get_or_measure_rate


def prepare_main_job(cluster, rate, mount_count=2, **options):
    """Restarts the cluster with drives so slow that the restore will span the fault."""
    campaign = Campaign(cluster, cluster.mounts[:mount_count], rate=rate, duration="120s", **LOAD_OPTIONS, **options)
    cluster.restart_all(archive_bandwidth=campaign.compute_bandwidth(RESTORE_SECONDS))
    return campaign


def run_main_job(cluster, campaign, make_fault, fault_seconds=FAULT_SECONDS):
    """Enters the context manager that `make_fault` returns under load. Returns the report of a checked run."""
    campaign.start_load()
    time.sleep(SETTLE_SECONDS)
    assert cluster.get_status()["hsm"]["running"] > 0
    with make_fault():
        time.sleep(fault_seconds)
    time.sleep(SETTLE_SECONDS)
    campaign.stop_load()
    return campaign.wait_for_report()


def assert_no_call_failed_or_stalled(report, ignored_mount_index=None):
    assert [entry for entry in report["failed_calls"] if entry["mount"] != ignored_mount_index] == []
    assert report["steps"][0]["slowest_call_ms"] < CALL_TIMEOUT_MS


def select_process(cluster, role):
    return cluster.find_leader() if role == "meta" else cluster.list_processes(role)[0]


@contextlib.contextmanager
def kill_process(cluster, process):
    cluster.kill(process)
    yield
    cluster.start(process)


@contextlib.contextmanager
def pause_process(cluster, process):
    with cluster.pause(process):
        yield


@contextlib.contextmanager
def wipe_process(cluster, process):
    with kill_process(cluster, process):
        cluster.wipe(process)
        yield


@contextlib.contextmanager
def roll_back_process(cluster, process):
    snapshot = cluster.take_snapshot(process)
    time.sleep(SETTLE_SECONDS)
    with kill_process(cluster, process):
        cluster.roll_back(process, snapshot)
        yield


def assert_only_archive_rebuild_remains(cluster):
    """Checks what a restart would hide: garbage that is not collected, and a rebuild that the load has stalled."""

    def run_fsck():
        report = json.loads(cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False).stdout)
        print("fsck:", {name: value for name, value in report.items() if value and name != "details"})
        return report

    def has_no_other_fault(report):
        names = [name for name in report if name.startswith(("errors", "leaked_", "missing_"))]
        return not any(report[name] for name in names if name != "missing_archive_objects")

    def has_only_made_progress():
        report = run_fsck()
        is_clean = has_no_other_fault(report)
        assert is_clean or time.monotonic() < collection_deadline, report
        return is_clean and report["missing_archive_objects"] < max(initial_missing_count, 1)

    initial_missing_count = run_fsck()["missing_archive_objects"]
    collection_deadline = time.monotonic() + COLLECTION_TIMEOUT
    # Under a second, unless only the largest copies are left. One drive writes each of them and reads it back.
    status = cluster.get_status()
    stored_sizes = [node["bytes_stored"] for node in status["nodes"] if node["role"] == "archive"]
    mean_missing_size = (max(stored_sizes) - min(stored_sizes)) / max(initial_missing_count, 1)
    transfer_seconds = 2 * mean_missing_size / status["archive"]["limits"]["bandwidth"]
    description = "progress of the rebuild, and no other fault"
    wait_until(has_only_made_progress, description, COLLECTION_TIMEOUT + transfer_seconds, interval=1)


STORAGE_ROLES = ["meta", "data", "archive"]
FAULTS = [(role, fault) for role in [*STORAGE_ROLES, "mover"] for fault in (kill_process, pause_process)]
FAULTS += [(role, fault) for role in STORAGE_ROLES for fault in (wipe_process, roll_back_process)]


@pytest.mark.parametrize(("role", "fault"), FAULTS)
def test_no_call_fails_while_one_server_is_faulty(cluster, get_rate, role, fault):
    campaign = prepare_main_job(cluster, get_rate(cluster))
    report = run_main_job(cluster, campaign, lambda: fault(cluster, select_process(cluster, role)))
    assert_no_call_failed_or_stalled(report)
    if (role, fault) == ("archive", wipe_process):
        # The throttled drives cannot rewrite a whole node within the deadline of fsck.
        assert_only_archive_rebuild_remains(cluster)
        cluster.restart_all(archive_bandwidth=FAST_BANDWIDTH)
    cluster.assert_fsck_passes()


@requires_root
@pytest.mark.parametrize("role", [*STORAGE_ROLES, "mover"])
def test_no_call_fails_while_one_server_is_cut_off(stopped_cluster, get_rate, role):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all()
    rate = get_rate(cluster)
    process = select_process(cluster, role)
    campaign = prepare_main_job(cluster, rate)
    restart_isolatable(cluster, process)
    if role == "meta":
        wait_until(lambda: cluster.get_process(process.name).leader, f"{process.name} to lead a shard")
    report = run_main_job(cluster, campaign, lambda: cut_off(cluster, cluster.get_process(process.name)))
    assert_no_call_failed_or_stalled(report)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(mounts=3)
@pytest.mark.parametrize("fault", [kill_process, pause_process])
def test_no_call_fails_while_client_with_leases_and_open_files_is_dead(cluster, get_rate, fault):
    campaign = prepare_main_job(cluster, get_rate(cluster))

    @contextlib.contextmanager
    def cache_tree_and_fail():
        mount = cluster.mounts[2]
        # Files come and go meanwhile, so neither command is expected to reach all of them.
        holder = cluster.spawn(
            "tail",
            "--follow",
            "--bytes=0",
            "--sleep-interval=1000",
            "--quiet",
            *list(mount.rglob("*.nc"))[:200],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        subprocess.run(["ls", "-lR", mount], capture_output=True)
        with fault(cluster, cluster.list_processes("mount")[2]):
            yield
        holder.kill()

    assert_no_call_failed_or_stalled(run_main_job(cluster, campaign, cache_tree_and_fail))
    cluster.assert_fsck_passes()


def test_killed_mount_loses_nothing_acknowledged(cluster, get_rate):
    campaign = prepare_main_job(cluster, get_rate(cluster), tolerate_faults=True)
    report = run_main_job(cluster, campaign, lambda: kill_process(cluster, cluster.list_processes("mount")[1]))
    assert report["failed_calls"] != []
    assert_no_call_failed_or_stalled(report, ignored_mount_index=1)
    cluster.assert_fsck_passes()


@parametrize_handler_threads
def test_crash_of_all_processes_loses_nothing_acknowledged(cluster, get_rate):
    campaign = prepare_main_job(cluster, get_rate(cluster), tolerate_faults=True)

    @contextlib.contextmanager
    def crash_twice():
        cluster.kill_all()
        cluster.start_all()
        time.sleep(SETTLE_SECONDS)
        cluster.kill_all()
        yield
        cluster.start_all()

    assert run_main_job(cluster, campaign, crash_twice, fault_seconds=1)["failed_calls"] != []
    cluster.assert_fsck_passes()
