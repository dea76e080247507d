"""`firn mount --takeover`: what programs have on a mount goes on in the next process. See journal/takeover.md."""

import errno
import fcntl
import itertools
import mmap
import os
import re
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from audit import local_run
from audit.checker import check_history, summarize_report
from support.campaign import run_checked_load
from support.cluster import Cluster
from support.errors import get_errno, raises_errno
from support.files import MIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root, requires_shared_mappings
from support.processes import get_thread_states, has_exited, throttle_process
from support.users import OTHER_USER
from support.waiting import start_blocking_call, start_call, wait_until

pytestmark = pytest.mark.cluster_options(shards=2, meta_nodes=1, data_nodes=1, movers=1, meta_threads=1)

CALL_TIMEOUT = 60


def take_over(cluster: Cluster, *executable_names: str) -> None:
    """The state goes through both programs, so each reads what the other has written."""
    for cluster.executable_name in executable_names or ("firn-next", "firn"):
        old_process = cluster.get_process("mount-0")
        new_process = cluster.restart(old_process)
        assert has_exited(old_process.pid)
        assert Path(os.readlink(f"/proc/{new_process.pid}/exe")).name == cluster.executable_name


def try_flock(path: Path) -> int:
    with path.open("rb") as file:
        return get_errno(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def lock_range(path: Path, flags: int, start: int) -> None:
    with path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | flags, 10, start)


def test_descriptors_and_buffered_writes_go_on(cluster: Cluster) -> None:
    mount, other_mount = cluster.mounts
    content = make_content(1, 3 * MIB)
    with (
        (mount / "written").open("w+b", buffering=0) as written,
        (mount / "appended").open("ab", buffering=0) as appended,
        (mount / "unlinked").open("w+b", buffering=0) as unlinked,
        (mount / "unlinked_elsewhere").open("w+b", buffering=0) as unlinked_elsewhere,
    ):
        files = (written, appended, unlinked, unlinked_elsewhere)
        (mount / "unlinked").unlink()
        (other_mount / "unlinked_elsewhere").unlink()
        for file in files:
            file.write(content[:MIB])
        take_over(cluster)
        for file in files:
            file.write(content[MIB:])
            os.fsync(file.fileno())
        for file in (written, unlinked, unlinked_elsewhere):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert_same_bytes(os.pread(file.fileno(), 4 * MIB, 0), content)
    for name in ("written", "appended"):
        assert_same_bytes((other_mount / name).read_bytes(), content)
        (mount / name).unlink()
    cluster.wait_until_empty()


def test_directory_streams_and_working_directories_go_on(cluster: Cluster) -> None:
    mount, other_mount = cluster.mounts
    (mount / "old/work").mkdir(parents=True)
    (mount / "removed").mkdir()
    names = [f"{index:04}".ljust(200, "x") for index in range(400)]
    for name in names:
        os.mknod(mount / "old" / name)
    shell = cluster.spawn("sh", "-c", "while read -r _; do pwd -P; done", cwd=mount / "old/work", stdin=-1, stdout=-1)
    removed = os.open(mount / "removed", os.O_RDONLY)
    (other_mount / "removed").rmdir()
    with os.scandir(mount / "old") as stream:
        listed = [entry.name for entry in itertools.islice(stream, 200)]
        for name in listed:
            (other_mount / "old" / name).unlink()
        take_over(cluster)
        listed += [entry.name for entry in stream]
    assert listed == [*names, "work"]
    assert (os.fstat(removed).st_nlink, os.listdir(removed)) == (0, [])
    os.close(removed)

    (other_mount / "old/work").rename(other_mount / "moved")
    wait_until(lambda: os.readlink(f"/proc/{shell.pid}/cwd") == str(mount / "moved"), "the move of the directory")


@pytest.mark.parametrize("is_shared", [False, True])
def test_dirty_mapping_goes_on_and_replaces_no_other_write(cluster: Cluster, is_shared: bool) -> None:
    path, other_path = (mount / "mapped" for mount in cluster.mounts)
    path.write_bytes(bytes(8192))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 8192) as mapping:
        other_file = other_path.open("r+b", buffering=0) if is_shared else None
        mapping[0:3] = b"old"
        take_over(cluster)
        with other_file or other_path.open("r+b", buffering=0) as writer:
            os.pwrite(writer.fileno(), b"far", 100)
        assert mapping[100:103] == b"far"
        mapping[4:7] = b"new"
        mapping.flush()
    assert other_path.read_bytes() == b"old\0new".ljust(100, b"\0") + b"far".ljust(8092, b"\0")


def test_held_and_awaited_locks_go_on(cluster: Cluster) -> None:
    mount, other_mount = cluster.mounts
    with (
        (mount / "held").open("w+b") as held,
        (other_mount / "awaited").open("w+b") as remote,
        (mount / "awaited").open("r+b") as awaited,
    ):
        for file in (held, remote):
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX, 10, 0)
        waiters = [
            start_blocking_call(fcntl.flock, awaited, fcntl.LOCK_EX),
            start_blocking_call(fcntl.lockf, awaited, fcntl.LOCK_EX, 10, 0),
        ]
        interrupted = cluster.spawn("flock", mount / "awaited", "true")
        take_over(cluster)
        assert not any(waiter.done() for waiter in waiters)
        interrupted.terminate()
        assert interrupted.wait(CALL_TIMEOUT) == -signal.SIGTERM
        assert try_flock(other_mount / "held") == errno.EAGAIN
        assert get_errno(lock_range, other_mount / "held", fcntl.LOCK_NB, 5) == errno.EAGAIN
        lock_range(other_mount / "held", fcntl.LOCK_NB, 10)
        held.write(b"written under the locks")
        held.flush()
        os.fsync(held.fileno())
        remote.close()
        for waiter in waiters:
            waiter.result(CALL_TIMEOUT)
        assert try_flock(other_mount / "awaited") == errno.EAGAIN
    assert try_flock(other_mount / "held") == try_flock(other_mount / "awaited") == 0
    lock_range(other_mount / "held", fcntl.LOCK_NB, 5)


PRINT_MAPPING = "import mmap, sys; sys.stdout.buffer.write(mmap.mmap(0, 0, prot=mmap.PROT_READ)[:])"
SEND_FILE = "import os; os.sendfile(1, 0, 0, 1 << 30)"


@requires_root
@requires_shared_mappings
def test_waiting_reads_and_page_faults_go_on(cluster: Cluster, tmp_path: Path) -> None:
    mount = cluster.mounts[0]
    contents = {name: cluster.create_released_file(name, MIB) for name in ("read", "fault", "sendfile", "killed")}
    with cluster.pause_archive():
        reader = cluster.start_blocked_reader(mount / "read")
        killed = cluster.spawn("cat", mount / "killed", stdout=subprocess.DEVNULL)
        children = {}
        for name, program in (("fault", PRINT_MAPPING), ("sendfile", SEND_FILE)):
            with (mount / name).open("rb") as source, (tmp_path / name).open("wb") as output:
                children[name] = cluster.spawn(sys.executable, "-c", program, stdin=source, stdout=output)
        cluster.wait_until_restoring(*(mount / name for name in contents))
        take_over(cluster)
        for child in children.values():
            wait_until(lambda pid=child.pid: "t" in get_thread_states(pid), "a stopped thread")
        assert not reader.done()
        killed.terminate()
        assert killed.wait(CALL_TIMEOUT) == -signal.SIGTERM
    assert_same_bytes(reader.result(CALL_TIMEOUT), contents["read"])
    for name, child in children.items():
        assert child.wait(CALL_TIMEOUT) == 0
        assert_same_bytes((tmp_path / name).read_bytes(), contents[name])


@pytest.mark.cluster_options(restore_on_open=True)
def test_waiting_open_goes_on_and_leaves_no_handle(cluster: Cluster) -> None:
    path = cluster.mounts[0] / "released"
    content = cluster.create_released_file(path.name, MIB)
    with cluster.pause_archive():
        reader = cluster.start_blocked_reader(path)
        take_over(cluster)
    assert_same_bytes(reader.result(CALL_TIMEOUT), content)
    wait_until(lambda: cluster.run_firn("hsm", "release", path, check=False).returncode == 0, "a release")


@requires_root
def test_kernel_caches_follow_other_mounts_at_once(cluster: Cluster) -> None:
    """The checks run throughout, so the kernel has all of it cached whenever the mount allows that."""
    mount, other_mount = cluster.mounts
    (mount / "directory0").mkdir()
    (mount / "file").write_bytes(bytes(8))
    is_done = threading.Event()

    def check_changes() -> int:
        with (mount / "file").open("rb") as reader, (other_mount / "file").open("r+b", buffering=0) as writer:
            for count in itertools.count(1):
                old_name, new_name = f"directory{count - 1}", f"directory{count}"
                assert (mount / old_name).is_dir()
                (other_mount / old_name).rename(other_mount / new_name)
                assert not (mount / old_name).exists()
                mode = (0o755, 0o700)[count % 2]
                (mount / new_name).stat()
                (other_mount / new_name).chmod(mode)
                assert (mount / new_name).stat().st_mode & 0o777 == mode
                os.pwrite(writer.fileno(), count.to_bytes(8), 0)
                assert int.from_bytes(os.pread(reader.fileno(), 8, 0)) == count
                if is_done.is_set():
                    break
        return count

    (mount / "private").mkdir()
    subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:rx,o::-", mount / "private"], check=True)
    OTHER_USER.call(os.listdir, mount / "private")
    checker = start_call(check_changes)
    take_over(cluster)
    subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:-", other_mount / "private"], check=True)
    is_done.set()
    assert checker.result(CALL_TIMEOUT) > 1
    assert not OTHER_USER.call(os.access, mount / "private", os.X_OK)


def test_large_appends_of_two_mounts_stay_whole_and_are_stored_once(cluster: Cluster) -> None:
    record_size = 2 * MIB + 1
    (cluster.mounts[0] / "log").touch()
    is_done = threading.Event()

    def append_records(mount: Path, byte: bytes) -> int:
        count = 0
        with (mount / "log").open("ab", buffering=0) as file:
            while not is_done.wait(0.1):
                assert file.write(byte * record_size) == record_size
                count += 1
        return count

    writers = {byte: start_call(append_records, cluster.mounts[byte == b"c"], byte) for byte in (b"a", b"b", b"c")}
    take_over(cluster)
    is_done.set()
    expected_counts = {byte: writer.result(CALL_TIMEOUT) for byte, writer in writers.items()}
    counts = dict.fromkeys(writers, 0)
    with (cluster.mounts[1] / "log").open("rb") as file:
        while record := file.read(record_size):
            assert record.count(record[:1]) == record_size
            counts[record[:1]] += 1
    assert counts == expected_counts


@requires_root
def test_failure_of_earlier_writes_is_still_reported(cluster: Cluster) -> None:
    path, other_path = (mount / "file" for mount in cluster.mounts)
    write_file(path, 100)
    process = cluster.get_process("mount-0")
    with path.open("r+b", buffering=0) as file:
        file.write(b"buffered")
        with cluster.pause(process), other_path.open("r+b", buffering=0) as other_file:
            other_file.read()
            os.pwrite(other_file.fileno(), b"replaced", 0)
        take_over(cluster)
        with raises_errno(errno.ESTALE):
            os.fsync(file.fileno())
        os.fsync(file.fileno())


def test_takeover_succeeds_during_long_queues_on_the_kernel_locks(cluster: Cluster) -> None:
    """Slow changes make the mount probe those queues, and its probes then wait behind the requests that it holds."""
    mount = cluster.mounts[0]
    for name in ("a", "b"):
        (mount / name).mkdir()
    is_done = threading.Event()

    def move_file(name: str) -> int:
        os.mknod(mount / "a" / name)
        count = 0
        while not is_done.is_set():
            (mount / "ab"[count % 2] / name).rename(mount / "ba"[count % 2] / name)
            count += 1
        return count

    movers = {str(index): start_call(move_file, str(index)) for index in range(64)}
    with throttle_process(cluster.get_process("meta-0").pid, stop_seconds=0.03, run_seconds=0.003):
        for _ in range(2):
            os.utime(mount / "a")  # Passes through the whole queue.
        take_over(cluster, "firn")
    is_done.set()
    for name, mover in movers.items():
        count = mover.result(CALL_TIMEOUT)
        assert [(cluster.mounts[1] / parent / name).exists() for parent in "ab"] == [count % 2 == 0, count % 2 == 1]


def test_waiting_command_is_told_to_retry(cluster: Cluster) -> None:
    path = cluster.mounts[0] / "released"
    cluster.create_released_file(path.name, MIB)
    with cluster.pause_archive():
        command = start_call(lambda: cluster.run_firn("hsm", "restore", "--wait", path, check=False))
        cluster.wait_until_restoring(path)
        take_over(cluster, "firn")
        result = command.result(CALL_TIMEOUT)
    assert (result.returncode, "has been replaced; run the command again" in result.stderr) == (75, True), result.stderr
    wait_until(lambda: not cluster.get_state(path)["released"], "the restore")


def count_takeovers(cluster: Cluster) -> int:
    return sum(len(re.findall("has taken the mount over from", log)) for log in cluster.read_logs().values())


@pytest.mark.load
@pytest.mark.cluster_options(shards=8, meta_nodes=3, data_nodes=3, movers=2)
def test_takeovers_beside_the_main_job_cause_no_error(cluster: Cluster) -> None:
    with run_checked_load(cluster, call_timeout_ms=5000):
        for cluster.executable_name in ("firn-next", "firn"):
            for mount in cluster.list_processes("mount"):
                cluster.restart(mount)
    assert count_takeovers(cluster) == 4


@requires_root
@pytest.mark.load
@pytest.mark.cluster_options(**{"shards": 8, "meta_nodes": 3, "data_nodes": 3, "movers": 2} | local_run.CLUSTER_OPTIONS)
def test_history_with_takeovers_has_no_violation(stopped_cluster: Cluster) -> None:
    history_directory = stopped_cluster.scratch_directory / "history"
    durations = {"restores": 5.0, "races": 15.0}
    faults = [("takeover", "mount")]
    local_run.record_local_run(
        stopped_cluster, history_directory, durations, faults, seed=1, max_fault_duration=0, purge_delay=0.001
    )
    report = check_history([history_directory])
    assert not report.violations, "\n".join([*map(str, report.violations[:10]), *summarize_report(report)])
    assert count_takeovers(stopped_cluster) >= 2
