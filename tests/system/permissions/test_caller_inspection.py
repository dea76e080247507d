"""What the mount reads about its callers in /proc, and what it does if it may not see or trace them."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from applications import test_applications as applications
from names import test_kernel_caches as kernel_caches
from names import test_rename_races as races
from support.cluster import UNTRACING_LAUNCHER
from support.errors import get_errno
from support.io_uring import IoUring
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER, ROOT
from support.waiting import map_in_parallel, wait_until

pytestmark = [requires_root, pytest.mark.xdist_group("caller_inspection")]

THREAD_COUNT = 30
# The shortest delay after which the mount inspects a caller: that of a thread that may not have processed a reply.
SLOW_CALL_SECONDS = 0.05
# A mount that has answered revocations late gets no leases for 3.2 s, and a granted lease lasts 3 s.
RECOVERY_SECONDS = 5
GROUP_SHARING_SECONDS = 30
OPEN_FILE_SECONDS = 10
MIN_CHECKED_CALL_COUNT = 10 * THREAD_COUNT
MAX_ROUND_COUNT = 4
SHARD_SHIFT = 48


@contextlib.contextmanager
def trace_opens(pid, output_path):
    command = ["strace", "--follow-forks", "-ttt", "--trace=openat", "--output", output_path, "--attach", str(pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.send_signal(signal.SIGINT)
            tracer.stderr.read()


def make_ordinary_calls(directory, idle_seconds):
    """The threads take turns, and each makes calls during more than two lifetimes of its cached groups. Returns the
    start time and the end time of each call."""
    lock = threading.Lock()
    intervals = []

    def make_calls(name):
        created, renamed = directory / "left" / name, directory / "right" / name
        calls = [partial(created.touch, exist_ok=False), created.stat, partial(created.rename, renamed)]
        for _ in range(5):
            with lock:
                for call in (*calls, renamed.stat, renamed.unlink):
                    start_time = time.time()
                    call()
                    intervals.append((start_time, time.time()))
            time.sleep(idle_seconds)

    map_in_parallel(make_calls, map(str, range(THREAD_COUNT)), THREAD_COUNT)
    return intervals


def create_directory_on_parent_shard(path):
    """Some go to another shard. After a rename between shards, permission checks are inspected by design."""
    for index in range(100):
        candidate = path.with_name(f"{path.name}-{index}")
        candidate.mkdir()
        if candidate.stat().st_ino >> SHARD_SHIFT == path.parent.stat().st_ino >> SHARD_SHIFT:
            break
    candidate.rename(path)


def is_near_slow_call(timestamp, slow_intervals):
    return any(start_time <= timestamp <= end_time + RECOVERY_SECONDS for start_time, end_time in slow_intervals)


@pytest.mark.parametrize("idle_seconds", [0.6, 1.5])
def test_ordinary_calls_of_a_group_member_read_only_the_groups(shared_cluster, directory, tmp_path, idle_seconds):
    """A check of a changing directory reads two files that stay open; test_path_costs.py counts those reads."""
    job = directory / "project/user/job"
    for path in (job.parent.parent, job.parent, job, job / "left", job / "right"):
        create_directory_on_parent_shard(path) if path.parent == job else path.mkdir()
        os.chown(path, OWNER.uid, OWNER.gid)
        path.chmod(0o770 if path.parent == job else 0o750)
    slow_intervals = []
    for _ in range(MAX_ROUND_COUNT):
        with trace_opens(shared_cluster.list_processes("mount")[0].pid, tmp_path / "trace"):
            start_time = time.monotonic()
            intervals = GROUP_MEMBER.call(make_ordinary_calls, job, idle_seconds)
            duration = time.monotonic() - start_time
        slow_intervals += [(start, end) for start, end in intervals if end - start > SLOW_CALL_SECONDS]
        opens = [line for line in (tmp_path / "trace").read_text().splitlines() if "/task/" in line]
        group_read_count = sum("/status" in line for line in opens)
        assert THREAD_COUNT <= group_read_count <= THREAD_COUNT * (1 + duration // GROUP_SHARING_SECONDS) + duration + 1
        # The bounds on a slow call, and the permission checks of a mount without leases, need the caller's system call.
        inspections = [
            line
            for line in opens
            if "/status" not in line and not is_near_slow_call(float(line.split()[1]), slow_intervals)
        ]
        check_open_count = 2 * THREAD_COUNT * (1 + duration // OPEN_FILE_SECONDS)
        assert len(inspections) <= THREAD_COUNT + check_open_count, inspections[:20]
        if sum(not is_near_slow_call(start, slow_intervals) for start, _ in intervals) >= MIN_CHECKED_CALL_COUNT:
            return
    pytest.skip(f"no round had {MIN_CHECKED_CALL_COUNT} calls without a slow one before them")


def list_errors_around_loss_of_group(path):
    os.setgroups([OWNER.gid])
    os.setegid(OTHER_USER.gid)
    os.seteuid(OTHER_USER.uid)
    first_error = get_errno(path.read_bytes)
    os.seteuid(0)
    os.setgroups([])
    os.seteuid(OTHER_USER.uid)
    return first_error, get_errno(path.read_bytes)


def test_change_of_groups_takes_effect_at_once(directory):
    path = directory / "file"
    path.touch(0o640)
    os.chown(path, OWNER.uid, OWNER.gid)
    assert ROOT.call(list_errors_around_loss_of_group, path) == (0, errno.EACCES)


@contextlib.contextmanager
def run_mount(cluster, launcher, mount_point):
    """Yields the id of the mount's process. The log is next to `mount_point`."""
    mount_point.mkdir()
    command = [*launcher, cluster.binary_directory / "firn", "mount", mount_point]
    command += ["--config", cluster.directory / "firn.toml", "--ready-fd", 1]
    with mount_point.with_name("log").open("w") as log:
        process = cluster.spawn(*command, stdout=subprocess.PIPE, stderr=log)
    assert process.stdout.readline() == b"\n"
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
    pid = int(children) if "--fork" in launcher else process.pid
    try:
        yield pid
    finally:
        os.kill(pid, signal.SIGTERM)
        process.communicate(timeout=30)


@pytest.fixture
def untracing_mount(shared_cluster, directory, tmp_path):
    """Makes `directory` the working directory, through a mount that may not trace its callers. Returns its log."""
    mount_point = tmp_path / "mount"
    with run_mount(shared_cluster, UNTRACING_LAUNCHER, mount_point), contextlib.chdir(mount_point / directory.name):
        yield tmp_path / "log"


def test_mount_refuses_to_start_with_a_foreign_proc(shared_cluster, tmp_path):
    arguments = ["mount", tmp_path, "--config", shared_cluster.directory / "firn.toml"]
    result = shared_cluster.run_firn(*arguments, launcher=["unshare", "--pid", "--fork"], check=False)
    assert result.returncode == 1
    assert "/proc does not belong to the mount's PID namespace" in result.stderr


def test_mount_serves_only_callers_inside_its_pid_namespace(shared_cluster, directory, tmp_path):
    (directory / "file").write_bytes(b"old")
    store = "import mmap, sys; file = open(sys.argv[1], 'r+b'); mmap.mmap(file.fileno(), 0)[:] = b'new'; file.close()"
    with run_mount(shared_cluster, ["unshare", "--pid", "--fork", "--mount-proc"], tmp_path / "mount") as pid:
        inner_path = tmp_path / "mount" / directory.name / "file"
        path = Path(f"/proc/{pid}/root{inner_path}")
        subprocess.run(["nsenter", "--mount", "--pid", f"--target={pid}", sys.executable, "-c", store, inner_path])
        calls = [path.read_bytes, path.stat, path.unlink, path.with_name("new").touch, partial(os.listdir, path.parent)]
        assert [get_errno(call) for call in calls] == [errno.EACCES] * len(calls)
    assert (os.listdir(directory), (directory / "file").read_bytes()) == (["file"], b"new")
    assert (tmp_path / "log").read_text().count("--pid=host") == 1


def test_container_uses_a_mount_of_the_host(shared_cluster, directory):
    content = shared_cluster.create_released_file(f"{directory.name}/file", 5000)
    copy = "import mmap, sys; open('copy', 'wb').write(mmap.mmap(0, 0, prot=mmap.PROT_READ)[:])"
    with (directory / "file").open("rb") as file:
        command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", copy]
        subprocess.run(command, stdin=file, cwd=directory, check=True)
    assert (directory / "copy").read_bytes() == content


def open_fifo(path):
    os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))


def test_untraceable_caller_gets_what_its_groups_grant(untracing_mount, directory):
    assert "may not trace" in untracing_mount.read_text()
    for mode in (0o604, 0o640, 0o644):
        (directory / f"{mode:o}").touch()
        os.mkfifo(directory / f"fifo{mode:o}")
    os.mkdir(directory / "707")
    for name in os.listdir(directory):
        os.chown(directory / name, OWNER.uid, OWNER.gid)
        os.chmod(directory / name, int(name[-3:], 8))
    (directory / "acl").touch()
    subprocess.run(["setfacl", "--set", f"u::rw,g::r,g:{OWNER.gid}:-,o::r", directory / "acl"], check=True)

    for name, expected in (("604", errno.EACCES), ("640", 0), ("acl", errno.EACCES), ("644", 0)):
        assert GROUP_MEMBER.call(get_errno, Path(name).read_bytes) == expected, name
    for name, expected in (("604", 0), ("640", errno.EACCES), ("acl", 0)):
        assert OTHER_USER.call(get_errno, Path(name).read_bytes) == expected, name
    assert GROUP_MEMBER.call(get_errno, os.mkdir, "707/new") == errno.EACCES
    assert OWNER.call(get_errno, Path("640").read_bytes) == 0
    assert OTHER_USER.call(get_errno, open_fifo, "fifo640") == errno.EACCES
    assert OWNER.call(get_errno, open_fifo, "fifo640") == 0


@pytest.mark.usefixtures("untracing_mount")
def test_only_one_of_two_equal_renames_succeeds_for_an_untraceable_caller(directory):
    def rename_job(parent, delay):
        time.sleep(delay)
        return get_errno(os.rename, parent / "queued", parent / "claimed")

    with ThreadPoolExecutor(2) as executor:
        for index in range(200):
            (directory / "queued").write_text(str(index))
            error_numbers = executor.map(rename_job, (directory, Path()), (0, index % 40 * 0.0001))
            assert sorted(error_numbers) == [0, errno.ENOENT], f"round {index}"
            assert Path("claimed").read_text() == str(index)
            (directory / "claimed").unlink()


@pytest.mark.usefixtures("untracing_mount")
def test_untraceable_caller_keeps_its_working_directory_across_its_own_rename():
    os.mkdir("old")
    parent = os.open(".", os.O_PATH)
    os.chdir("old")
    os.rename("old", "new", src_dir_fd=parent, dst_dir_fd=parent)
    os.stat("new", dir_fd=parent)
    os.close(parent)
    assert os.readlink("/proc/self/cwd").endswith("/new")


@pytest.mark.usefixtures("untracing_mount")
def test_working_directory_of_an_untraceable_caller_follows_a_move(directory):
    for name in ("old/job", "new"):
        (directory / name).mkdir(parents=True)
    os.chdir("old/job")
    os.rename(directory / "old/job", directory / "new/job")
    wait_until(lambda: os.stat("..").st_ino == (directory / "new").stat().st_ino, "`..` is the new parent")


@pytest.mark.usefixtures("untracing_mount")
def test_rename_races_of_an_untraceable_caller_leave_inodes_usable(directory):
    for name in ("directories", "files", "links"):
        os.mkdir(name)
    races.test_directory_that_escapes_a_rename_over_it_stays_usable([directory / "directories", Path("directories")])
    races.test_file_that_escapes_a_rename_over_it_can_be_linked([directory / "files", Path("files")])
    races.test_open_file_can_be_linked_after_a_link_on_another_mount_raced_with_its_removal(
        [Path("links"), directory / "links"], "unlink"
    )


@pytest.mark.usefixtures("untracing_mount")
def test_large_append_of_an_untraceable_caller_is_not_split_by_a_close(directory):
    kernel_caches.test_large_append_is_not_split_when_another_thread_closes_the_file([directory, Path()])


@pytest.mark.usefixtures("untracing_mount")
def test_untraceable_caller_reads_a_released_file_at_the_file_position(shared_cluster, directory):
    (directory / "file").write_bytes(b"aaabbb")
    shared_cluster.archive_and_release(directory / "file")
    with IoUring() as ring, open("file", "rb", buffering=0) as file:
        assert [ring.read(file.fileno(), 3, -1) for _ in range(3)] == [b"aaa", b"bbb", b""]


@pytest.mark.usefixtures("untracing_mount")
def test_read_of_an_untraceable_appender_never_repeats_the_previous_one(directory):
    (directory / "file").write_bytes(b"aaa")
    with IoUring() as ring, open("file", "a+b", buffering=0) as file:
        for _ in range(2):
            assert os.pread(file.fileno(), 3, 0) == b"aaa"
            file.write(b"bbb")
        file.seek(0)
        blocks = [ring.read(file.fileno(), 3, -1)]
        error_number = get_errno(lambda: blocks.append(ring.read(file.fileno(), 2, -1)))
    assert (error_number, blocks) in [(0, [b"aaa", b"bb"]), (errno.EINVAL, [b"aaa"])]


@pytest.mark.usefixtures("untracing_mount")
def test_untraceable_caller_updates_a_released_hdf5_file(shared_cluster, directory, tmp_path):
    for _ in range(2):
        expected = applications.run_python(tmp_path, applications.EXTEND_HDF5)
        assert applications.run_python(Path(), applications.EXTEND_HDF5) == expected
        shared_cluster.archive_and_release(directory)
