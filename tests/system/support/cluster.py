"""A cluster on this machine, driven through the `firn` command."""

import contextlib
import dataclasses
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from support.files import write_file
from support.processes import get_cpu_seconds, has_exited, is_stopped, open_process, send_signal
from support.waiting import start_call, wait_until

# The garbage collector's deadline in the documentation.
TAKEOVER_ATTEMPT_COUNT = 3
COLLECTION_TIMEOUT = 60
CRASH_PATTERN = re.compile(r"\[critical\]|check failed: |Sanitizer:|runtime error: |terminate called")
# The tests' own processes keep CAP_SYS_PTRACE, so a mount without it may not trace them.
UNTRACING_LAUNCHER = ["setpriv", "--bounding-set=-sys_ptrace"]


@dataclasses.dataclass(frozen=True)
class Process:
    name: str
    role: str
    pid: int | None
    address: str | None
    data_dir: str | None
    leader: bool
    metrics_address: str | None


def format_options(options):
    """Turns {"meta_threads": 1, "restore_on_open": True} into command-line arguments."""
    arguments = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        arguments += [flag] if value is True else [flag, str(value)]
    return arguments


class Cluster:
    """`scratch_directory` is local; the cluster lives in its subdirectory `cluster`."""

    def __init__(self, binary_directory, scratch_directory, options):
        self.binary_directory = binary_directory
        self.scratch_directory = scratch_directory
        self.directory = scratch_directory / "cluster"
        self.options = options
        self.mounts = []
        self.executable_name = "firn"
        # Prepended to the `firn cluster` commands, for example to enter a network namespace.
        self.launcher = []
        # The mounts see their callers, but may not trace them.
        self.denies_tracing = False
        # Names of the processes that the test has killed or expects to abort.
        self.expected_down = set()
        self.expected_aborts = set()
        # As of the last listing of the processes.
        self.cpu_seconds_by_pid = {}
        self._is_up = False
        self._children = []

    def run_firn(self, *arguments, check=True, timeout=200, launcher=(), **subprocess_options):
        command = [*launcher, self.binary_directory / self.executable_name, *map(str, arguments)]
        result = subprocess.run(
            command, capture_output=True, text=True, errors="backslashreplace", timeout=timeout, **subprocess_options
        )
        if check:
            assert result.returncode == 0, f"firn {arguments[:8]}: exit {result.returncode}: {result.stderr[-2000:]}"
        return result

    def spawn(self, *command, **subprocess_options):
        """Starts a program that is killed at the end of the test if it is still running."""
        child = subprocess.Popen(list(map(str, command)), **subprocess_options)
        self._children.append(child)
        return child

    def start_all(self, **changed_options):
        self.options |= changed_options
        arguments = format_options(self.options)
        self.run_firn("cluster", "up", "--dir", self.directory, *arguments, launcher=self._get_launcher())
        self._is_up = True
        self.expected_down.clear()
        self.mounts = [Path(mount) for mount in self._get_cluster_status()["mounts"]]

    def _get_launcher(self):
        return [*self.launcher, *(UNTRACING_LAUNCHER if self.denies_tracing else [])]

    def stop_all(self):
        self._is_up = False
        self.run_firn("cluster", "down", "--dir", self.directory, timeout=60)

    def restart_all(self, **changed_options):
        self.stop_all()
        self.start_all(**changed_options)

    def list_processes(self, role=None):
        fields = [field.name for field in dataclasses.fields(Process)]
        processes = [Process(*map(entry.get, fields)) for entry in self._get_cluster_status()["processes"]]
        self.cpu_seconds_by_pid |= {process.pid: get_cpu_seconds(process.pid) for process in processes if process.pid}
        return [process for process in processes if role in (None, process.role)]

    def get_process(self, name):
        return next(process for process in self.list_processes() if process.name == name)

    def find_leader(self):
        """Returns a metadata server that leads at least one shard."""
        return wait_until(lambda: [p for p in self.list_processes("meta") if p.leader], "a metadata leader")[0]

    def start(self, process, **subprocess_options):
        arguments = ("cluster", "start", "--dir", self.directory, process.name)
        self.run_firn(*arguments, launcher=self._get_launcher(), **subprocess_options)
        self.expected_down.discard(process.name)
        return self.get_process(process.name)

    def run_takeover(self, *arguments):
        """Repeats the command after "retry later", as for a new process that gets no CPU for a second."""
        for _ in range(TAKEOVER_ATTEMPT_COUNT):
            result = self.run_firn(*arguments, check=False, launcher=self._get_launcher())
            if result.returncode != os.EX_TEMPFAIL:
                break
        assert result.returncode == 0, result.stderr

    def restart(self, process):
        self.run_takeover("cluster", "restart", "--dir", self.directory, process.name)
        return self.get_process(process.name)

    def reload_mount(self, mount_point):
        self.run_takeover("mount", "--reload", mount_point)

    def kill(self, *processes):
        for process in processes:
            self.expected_down.add(process.name)
            os.kill(process.pid, signal.SIGKILL)
        wait_until(lambda: all(has_exited(process.pid) for process in processes), "exit of the killed processes")

    def kill_all(self):
        """A simultaneous crash: no process runs after another one has died."""
        processes = [process for process in self.list_processes() if process.pid]
        for process in processes:
            os.kill(process.pid, signal.SIGSTOP)
        self.kill(*processes)

    @contextlib.contextmanager
    def pause(self, *processes):
        """Stops `processes` with SIGSTOP for the duration of a with block."""
        with contextlib.ExitStack() as stack:
            senders = [stack.enter_context(open_process(process.pid)) for process in processes]
            try:
                for process in processes:
                    os.kill(process.pid, signal.SIGSTOP)
                wait_until(lambda: all(is_stopped(process.pid) for process in processes), "SIGSTOP", interval=0.01)
                yield
            finally:
                for send_to_process in senders:
                    send_to_process(signal.SIGCONT)

    def pause_archive(self):
        return self.pause(*self.list_processes("archive"))

    def wipe(self, process):
        """Empties the data directory of a killed process."""
        shutil.rmtree(process.data_dir)
        os.mkdir(process.data_dir)

    def take_snapshot(self, process):
        """Returns a crash-consistent copy of the data directory of a running process."""
        snapshot = self.scratch_directory / f"snapshot-{process.name}"
        with self.pause(process):
            subprocess.run(["cp", "--archive", "--sparse=always", process.data_dir, snapshot], check=True)
        return snapshot

    def roll_back(self, process, snapshot):
        """Replaces the data directory of a killed process by `snapshot`."""
        shutil.rmtree(process.data_dir)
        snapshot.rename(process.data_dir)

    def get_status(self, mount_index=0):
        return json.loads(self.run_firn("status", "--json", self.mounts[mount_index]).stdout)

    def list_states(self, *arguments):
        return [json.loads(line) for line in self.run_firn("hsm", "state", "--json", *arguments).stdout.splitlines()]

    def list_volumes(self):
        output = self.run_firn("volume", "list", "--json", self.mounts[0]).stdout
        return [json.loads(line) for line in output.splitlines()]

    def get_state(self, path):
        (state,) = self.list_states(path)
        return state

    def archive_and_release(self, *paths, timeout=200):
        self.run_firn("hsm", "archive", "-r", "--wait", *paths, timeout=timeout)
        self.run_firn("hsm", "release", "-r", *paths, timeout=timeout)
        if self.options.get("archive_seal_delay") == "0s":
            self.wait_until_stored()

    def wait_until_stored(self):
        """Waits until the back end has all volumes, so that a restore needs a recall."""
        wait_until(lambda: self.get_status()["archive"]["spooled_bytes"] == 0, "an empty spool", 120)

    def create_released_file(self, name, size):
        """Returns the content."""
        content = write_file(self.mounts[0] / name, size)
        self.archive_and_release(self.mounts[0] / name)
        return content

    def wait_until_restoring(self, *paths):
        wait_until(lambda: all(state["action"] == "restore" for state in self.list_states(*paths)), "restores")

    def start_blocked_reader(self, path):
        """Returns a Future of the content, once the read has started a restore."""
        reader = start_call(path.read_bytes)
        self.wait_until_restoring(path)
        assert not reader.done()
        return reader

    def wait_until_empty(self):
        """Waits until no file, temporary file, chunk or archive copy is left."""

        def list_counts():
            status = self.get_status()
            hsm_counts = [status["hsm"][name] for name in ("queued", "running", "temporary_files", "pending_purges")]
            return [status["files"], status["data"]["bytes_used"], status["archive"]["objects"], *hsm_counts]

        with contextlib.suppress(AssertionError):
            wait_until(lambda: not any(list_counts()), "an empty cluster", COLLECTION_TIMEOUT, interval=0.5)
        assert not any(list_counts()), self.get_status()

    def wait_until_idle(self, timeout=60):
        """Waits until no archive or restore request is left. Returns the `hsm` part of the status."""

        def get_idle_status():
            status = self.get_status()["hsm"]
            return status if status["queued"] == status["running"] == 0 else None

        return wait_until(get_idle_status, "empty HSM queues", timeout, interval=0.25)

    def assert_fsck_passes(self):
        """Allows the garbage collector its documented time."""
        reports = []

        def run_fsck():
            reports.append(self.run_firn("fsck", "--json", self.mounts[0], check=False))
            return reports[-1].returncode == 0

        try:
            wait_until(run_fsck, "a clean fsck", COLLECTION_TIMEOUT, interval=1)
        except AssertionError as error:
            raise AssertionError(f"{error}: {reports[-1].stdout[:3000]} {reports[-1].stderr[-1000:]}") from None
        report = json.loads(reports[-1].stdout)
        assert report["errors"] == []
        assert not any(count for name, count in report.items() if name.startswith(("leaked_", "missing_"))), report

    def read_logs(self):
        return {path.stem: path.read_text(errors="replace") for path in sorted(self.directory.glob("log/*.log"))}

    def abort_mounts(self):
        """Fails every pending and future call on the mounts, whatever state their daemons are in."""
        mount_points = [
            line.split()[1] for line in Path("/proc/mounts").read_text(errors="surrogateescape").splitlines()
        ]
        for mount_point in reversed(mount_points):
            if not mount_point.startswith(f"{self.scratch_directory}/"):
                continue
            # A forced unmount aborts the FUSE connection even if it then fails with EBUSY.
            subprocess.run(["umount", "--no-canonicalize", "--force", mount_point], capture_output=True)
            subprocess.run(["umount", "--no-canonicalize", "--lazy", mount_point], capture_output=True)
            subprocess.run(["fusermount3", "-uz", mount_point], capture_output=True)

    def destroy(self):
        """Ends every process and mount, also after a hang. Returns a description of each unexpected crash."""
        problems = []
        try:
            if self._is_up:
                problems += self._stop_and_check_processes()
        except (AssertionError, subprocess.TimeoutExpired) as error:
            problems.append(f"cluster down failed: {error}")
        finally:
            self.kill_remaining_processes()
            self.abort_mounts()
        for child in self._children:
            child.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.communicate(timeout=5)
        return problems + self._find_logged_crashes()

    def kill_remaining_processes(self):
        """Kills the `firn` processes whose command line names this cluster's private directory."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                is_firn = os.readlink(f"/proc/{pid}/exe").startswith(str(self.binary_directory))
                if is_firn and bytes(self.directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
                    send_signal(int(pid), signal.SIGKILL)

    def _stop_and_check_processes(self):
        allowed_down = self.expected_down | self.expected_aborts
        problems = []
        for process in self.list_processes():
            if process.pid:
                send_signal(process.pid, signal.SIGCONT)
            elif process.name not in allowed_down:
                problems.append(f"{process.name} exited by itself")
        self.stop_all()
        return problems

    def _find_logged_crashes(self):
        return [
            f"{name}: {line}"
            for name, log in self.read_logs().items()
            for line in log.splitlines()
            if CRASH_PATTERN.search(line) and (name not in self.expected_aborts or "Sanitizer" in line)
        ]

    def _get_cluster_status(self):
        arguments = ("cluster", "status", "--dir", self.directory, "--json")
        return json.loads(self.run_firn(*arguments, timeout=30, launcher=self.launcher).stdout)
