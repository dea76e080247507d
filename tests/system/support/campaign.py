"""The benchmark as a checked load."""

import contextlib
import json
import random
import signal
import subprocess

from support.cluster import format_options
from support.files import KIB, MIB
from support.processes import is_stopped
from support.waiting import wait_until

CALL_TIMEOUT_MS = 10_000
DRIVE_COUNT = 8
SMALL_DATASET = {"files": 1000, "bytes": 32 * MIB, "directories": 100}


class Campaign:
    """A running `campaign` on `mounts`. Keyword arguments are its options."""

    def __init__(self, cluster, mounts, **options):
        self._cluster = cluster
        self._options = SMALL_DATASET | {"seed": random.getrandbits(32)} | options
        self._report_path = cluster.scratch_directory / "campaign.json"
        self._log_path = cluster.scratch_directory / "campaign.log"
        arguments = format_options(self._options | {"json": self._report_path, "stop_before_load": True})
        with self._log_path.open("w") as log:
            command = [cluster.binary_directory / "campaign", *arguments, "--mount", *mounts]
            self._process = cluster.spawn(*command, stdout=log, stderr=subprocess.STDOUT)
        self._wait_until(lambda: is_stopped(self._process.pid), "the end of the setup")

    def compute_bandwidth(self, restore_seconds):
        """Returns the --archive-bandwidth at which the restore lasts `restore_seconds`."""
        return f"{self._options['bytes'] // (DRIVE_COUNT * restore_seconds * KIB)}KiB"

    def start_load(self):
        self._process.send_signal(signal.SIGCONT)
        self._wait_until(lambda: "Load started" in self._log_path.read_text(), "the start of the load")

    def stop_load(self):
        self._process.send_signal(signal.SIGUSR1)

    def wait_for_report(self):
        """Returns the JSON report of a run without wrong answers."""
        exit_status = self._process.wait()
        print(self._log_path.read_text())
        assert exit_status == 0
        report = json.loads(self._report_path.read_text())
        assert report["steps"][0]["all"]["count"] > 0
        return report

    def _wait_until(self, predicate, description):
        def check_progress():
            assert self._process.poll() is None, self._log_path.read_text()
            return predicate()

        wait_until(check_progress, description, timeout=120)


@contextlib.contextmanager
def run_checked_load(cluster, call_timeout_ms=CALL_TIMEOUT_MS):
    """Runs the main job during a with block, and requires that no call failed or stalled."""
    campaign = Campaign(cluster, cluster.mounts[:2], rate=300, duration="240s", restore=True, create_size="9KiB")
    campaign.start_load()
    yield
    campaign.stop_load()
    report = campaign.wait_for_report()
    assert report["failed_calls"] == []
    assert report["steps"][0]["slowest_call_ms"] < call_timeout_ms
    cluster.assert_fsck_passes()
