"""Usage and quotas, through the mount. See docs/operators/policies.md."""

import contextlib
import errno
import itertools
import os
import random
import shutil
import subprocess
import threading
import time

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, create_directories, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.usage import Usage, parse_report, read_usage, walk_usage
from support.users import OTHER_USER, User
from support.waiting import start_call, wait_until

# The documented time within which every shard knows of a change on another.
EXCHANGE_BOUND = 1.0

pytestmark = requires_root
uids = itertools.count(61000)


@pytest.fixture
def user(directory):
    """A user who owns nothing yet, and may write to `directory`."""
    directory.chmod(0o777)
    uid = next(uids)
    return User(uid, uid)


def set_quota(cluster, *arguments):
    cluster.run_firn("quota", "set", *arguments, cluster.mounts[0])


def run_as(user, *command):
    return subprocess.run(
        list(map(str, command)), capture_output=True, text=True, cwd="/", user=user.uid, group=user.gid, timeout=60
    )


def get_project_usage(cluster, directory):
    return read_usage(cluster).get(("project", directory.stat().st_ino))


def test_usage_follows_each_change_of_a_file(shared_cluster, directory, user):
    def get_usage():
        usage = read_usage(shared_cluster)
        assert usage.get(("user", user.uid)) == usage.get(("group", user.gid))
        return usage.get(("user", user.uid))

    path = directory / "file"
    user.call(write_file, path, MIB)
    assert get_usage() == (1, MIB, MIB)
    os.link(path, directory / "link")
    user.call(os.symlink, "target", directory / "symlink")
    user.call(os.mkdir, directory / "subdirectory")
    assert get_usage() == (3, MIB, MIB)
    shared_cluster.archive_and_release(path)
    assert get_usage() == (3, MIB, 0)
    shared_cluster.run_firn("hsm", "restore", "--wait", path)
    assert get_usage() == (3, MIB, MIB)
    os.truncate(path, 5 * MIB)
    assert get_usage() == (3, 5 * MIB, MIB)
    os.truncate(path, KIB)
    path.unlink()
    assert get_usage() == (3, KIB, KIB)
    os.chown(directory / "link", 0, 0)
    assert get_usage() == (2, 0, 0)
    (directory / "symlink").unlink()
    (directory / "subdirectory").rmdir()
    assert get_usage() is None


def test_imported_files_join_the_project_even_above_its_limit(shared_cluster, directory):
    set_quota(shared_cluster, "--project", directory, "--bytes", 1)
    rows = write_volumes(shared_cluster, {f"{directory.name}/{name}": b"x" * KIB for name in "ab"})
    run_import(shared_cluster, format_manifest(rows))
    assert get_project_usage(shared_cluster, directory) == (3, 2 * KIB, 0)
    shared_cluster.run_firn("hsm", "restore", "--wait", directory / "a")
    assert get_project_usage(shared_cluster, directory) == (3, 2 * KIB, KIB)


@pytest.mark.cluster_options(purge_delay="1h")
def test_undeleted_file_counts_again_and_must_fit(cluster):
    (project,) = create_directories(cluster.mounts[0], 1, mode=0o777)
    set_quota(cluster, "--project", project, "--bytes", KIB)
    write_file(project / "old", KIB)
    cluster.run_firn("hsm", "archive", "--wait", project / "old")
    (project / "old").unlink()
    write_file(project / "new", 1)
    assert os.strerror(errno.EDQUOT) in cluster.run_firn("undelete", project / "old", check=False).stderr
    (project / "new").unlink()
    cluster.run_firn("undelete", project / "old")
    assert get_project_usage(cluster, project) == (2, KIB, 0)


def test_unlinked_file_counts_while_it_stays_open(shared_cluster, directory, user):
    def get_usage():
        return read_usage(shared_cluster).get(("user", user.uid))

    user.call(write_file, directory / "file", KIB)
    with (directory / "file").open("rb"):
        (directory / "file").unlink()
        wait_until(lambda: get_usage() == (1, KIB, KIB), "the charge for the open file")
    wait_until(lambda: get_usage() is None, "the end of the charge")


@pytest.mark.parametrize("kind", ["user", "group", "project"])
def test_write_beyond_the_limit_fails_and_keeps_the_earlier_writes(shared_cluster, directory, user, kind):
    account = [f"--{kind}", directory if kind == "project" else user.uid]
    set_quota(shared_cluster, *account, "--bytes", "10MiB")
    result = run_as(user, "dd", "if=/dev/zero", f"of={directory}/a", "bs=64K", "count=1000")
    assert "error writing" in result.stderr
    assert os.strerror(errno.EDQUOT) in result.stderr
    assert (directory / "a").stat().st_size == 10 * MIB
    # The shell ignores an error from close.
    assert run_as(user, "sh", "-c", f"echo text >> {directory}/a").returncode != 0
    assert os.strerror(errno.EDQUOT) in run_as(user, "cp", "/bin/sh", directory / "b").stderr
    assert run_as(user, "dd", "if=/dev/zero", f"of={directory}/a", "bs=1M", "count=10", "conv=notrunc").returncode == 0

    assert run_as(user, "sh", "-c", f"rm {directory}/a && cp /bin/sh {directory}/b").returncode == 0
    shared_cluster.run_firn("quota", "remove", *account, directory)
    user.call(write_file, directory / "c", 11 * MIB)


def test_every_call_that_adds_usage_is_refused(shared_cluster, directory, user):
    user.call(write_file, directory / "file", KIB)
    write_file(directory / "foreign", 1)
    set_quota(shared_cluster, "--user", user.uid, "--files", 1, "--bytes", "1KiB")
    calls = [
        (os.mknod, directory / "new"),
        (os.symlink, "target", directory / "new"),
        (os.truncate, directory / "file", KIB + 1),
    ]
    calls += [(os.mkdir, directory / "new")] * 8
    assert [user.call(get_errno, *call) for call in calls] == [errno.EDQUOT] * len(calls)
    assert user.call(get_errno, os.mkdir, directory / "file") == errno.EEXIST
    assert get_errno(os.chown, directory / "foreign", user.uid, -1) == errno.EDQUOT
    with (directory / "file").open("r+b") as file, raises_errno(errno.EDQUOT):
        os.posix_fallocate(file.fileno(), 0, MIB)
    user.call(os.rename, directory / "file", directory / "renamed")
    user.call(os.link, directory / "renamed", directory / "link")

    set_quota(shared_cluster, "--user", user.uid, "--files", "none")
    user.call(os.mknod, directory / "new")
    assert get_errno(os.truncate, directory / "new", 1) == errno.EDQUOT


def test_buffered_write_that_no_longer_fits_fails_at_fsync(shared_cluster, directory, user):
    user.call(os.mknod, directory / "file")
    with (directory / "file").open("wb", buffering=0) as file:
        set_quota(shared_cluster, "--user", user.uid, "--bytes", 1)
        file.write(bytes(KIB))
        with raises_errno(errno.EDQUOT):
            os.fsync(file.fileno())
    assert (directory / "file").stat().st_size == 0


def test_released_file_is_restored_above_the_limit(shared_cluster, directory, user):
    content = user.call(write_file, directory / "file", MIB)
    shared_cluster.archive_and_release(directory / "file")
    set_quota(shared_cluster, "--user", user.uid, "--bytes", 1)
    assert user.call((directory / "file").read_bytes) == content


def test_limit_holds_over_all_shards_within_the_stated_time(shared_cluster, directory):
    limit = 300
    directories = create_directories(directory, 8, mode=0o777)
    set_quota(shared_cluster, "--project", directory, "--files", limit + len(directories) + 1)

    def create_until_refused(parent):
        """Returns the start and end time of each successful call."""
        times = []
        for index in range(limit + 1):
            start_time = time.monotonic()
            if error := get_errno(os.mknod, parent / str(index)):
                assert error == errno.EDQUOT
                return times
            times.append((start_time, time.monotonic()))
            time.sleep(0.05)
        pytest.fail(f"{parent} alone has exceeded the limit")

    calls = [start_call(create_until_refused, parent) for parent in directories]
    times = [interval for call in calls for interval in call.result()]
    assert len(times) >= limit
    full_time = sorted(end_time for _, end_time in times)[limit - 1]
    assert max(start_time for start_time, _ in times) <= full_time + EXCHANGE_BOUND

    shutil.rmtree(directories[0])
    shutil.rmtree(directories[1])
    time.sleep(EXCHANGE_BOUND)
    assert get_project_usage(shared_cluster, directory).files < limit
    for parent in directories[2:]:
        os.mknod(parent / "last")


def test_rename_moves_usage_between_projects_and_link_is_refused(shared_cluster, directory):
    first, second, outside = create_directories(directory, 3, mode=0o777)
    (first / "tree/nested").mkdir(parents=True)
    for name in ["file", "linked", "tree/file", "tree/nested/file"]:
        write_file(first / name, KIB)
    os.link(first / "linked", first / "link")
    shared_cluster.archive_and_release(first / "file")
    for project in [first / "tree/nested", first, second]:
        set_quota(shared_cluster, "--project", project)
    assert get_project_usage(shared_cluster, first) == (5, 3 * KIB, 2 * KIB)

    assert get_errno(os.link, first / "file", second / "link") == errno.EXDEV
    assert get_errno(os.link, first / "file", outside / "link") == errno.EXDEV
    assert get_errno(os.rename, first / "linked", second / "linked") == errno.EXDEV
    os.rename(first / "linked", first / "tree/linked")
    (first / "link").unlink()
    os.rename(first / "file", second / "file")
    assert get_project_usage(shared_cluster, second) == (2, KIB, 0)
    os.rename(first / "tree", second / "tree")
    wait_until(lambda: get_project_usage(shared_cluster, second) == (5, 3 * KIB, 2 * KIB), "the moved tree's usage")
    assert get_project_usage(shared_cluster, first) == Usage(1)
    assert get_project_usage(shared_cluster, second / "tree/nested") == (2, KIB, KIB)

    set_quota(shared_cluster, "--project", first, "--bytes", KIB - 1)
    assert get_errno(os.rename, second / "file", first / "file") == errno.EDQUOT
    shared_cluster.run_firn("quota", "remove", "--project", second / "tree/nested", directory)
    assert get_project_usage(shared_cluster, second) == (7, 4 * KIB, 3 * KIB)


def test_user_sees_own_usage_and_changes_nothing(shared_cluster, directory, user, run_firn_as):
    public, private = create_directories(directory, 2, mode=0o777)
    (private / "project").mkdir()
    private.chmod(0o700)
    user.call(write_file, public / "file", KIB)
    set_quota(shared_cluster, "--user", user.uid, "--files", 1)
    set_quota(shared_cluster, "--project", public, "--bytes", "1GiB")
    set_quota(shared_cluster, "--project", private / "project")

    report = parse_report(run_firn_as(user, "quota", "report", "--json", directory).stdout)
    assert {account for account in report if account[0] != "project"} == {("user", user.uid), ("group", user.gid)}
    assert report["user", user.uid]["files_limit"] == 1
    assert report["project", public.stat().st_ino]["name"] == f"/{directory.name}/{public.name}"
    assert ("project", (private / "project").stat().st_ino) not in report
    rows = [line.split() for line in run_firn_as(user, "quota", "report", directory).stdout.splitlines()]
    assert rows[1][:4] == ["user", str(user.uid), "1*", "1"]

    for arguments in [("set", "--user", str(user.uid), "--files", "9"), ("remove", "--project", public)]:
        for caller in [user, OTHER_USER]:
            result = run_firn_as(caller, "quota", *arguments, directory)
            assert (result.returncode, result.stderr) == (1, "firn: only root may change quotas\n")


@pytest.mark.parametrize(
    "arguments",
    [
        "--files 1",
        "--user 1",
        "--user 1 --group 1 --files 1",
        "--user no-such-user --files 1",
        "--user 1 --files -1",
        "--user 1 --bytes much",
    ],
)
def test_invalid_arguments_are_usage_errors(shared_cluster, directory, arguments):
    assert shared_cluster.run_firn("quota", "set", *arguments.split(), directory, check=False).returncode == 2


def change_random_files(roots, seed, stop):
    """Creates, writes, moves and removes files and directories below `roots`, which other threads change too."""
    generator = random.Random(seed)

    def draw_path():
        return generator.choice(roots).joinpath(*generator.choices("abc", k=generator.randint(1, 3)))

    changes = [
        lambda path: path.mkdir(parents=True),
        lambda path: write_file(path / f"file-{seed}-{generator.randrange(8)}", generator.randint(1, 100 * KIB)),
        lambda path: os.rename(path / f"file-{seed}-{generator.randrange(8)}", draw_path() / f"file-{seed}-0"),
        lambda path: os.chown(path / f"file-{seed}-{generator.randrange(8)}", generator.randrange(20), seed),
        lambda path: os.unlink(path / f"file-{seed}-{generator.randrange(8)}"),
        lambda path: os.rename(path, draw_path()),
    ]
    while not stop.is_set():
        with contextlib.suppress(OSError):
            generator.choices(changes, [3, 8, 4, 3, 1, 1])[0](draw_path())


def test_usage_equals_a_walk_after_faults_during_the_assignment_of_projects(cluster):
    projects = create_directories(cluster.mounts[0], 3, mode=0o777)[:2]
    for index in range(600):
        write_file(projects[0] / f"old-{index}", 10)
    cluster.archive_and_release(*(projects[0] / f"old-{index}" for index in range(100)))
    set_quota(cluster, "--user", OTHER_USER.uid, "--files", 1)
    OTHER_USER.call(os.mknod, projects[1] / "own")

    stop = threading.Event()
    workers = [
        start_call(change_random_files, sorted(cluster.mounts[seed % 2].iterdir()), seed, stop) for seed in range(6)
    ]
    try:
        # Few random chowns find a file, so the number of accounts would otherwise depend on the machine's speed.
        wait_until(lambda: len(read_usage(cluster)) > 15, "files of many owners", timeout=120)
        for project in projects:
            time.sleep(1)
            leader = cluster.find_leader()
            assignment = start_call(set_quota, cluster, "--project", project)
            time.sleep(0.03)
            cluster.kill(leader)
            assignment.result()
            cluster.wipe(leader)
            cluster.start(leader)
            wait_until(
                lambda: all(node.get("safe_to_restart", True) for node in cluster.get_status()["nodes"]),
                "the wiped node's recovery",
                timeout=60,
            )
    finally:
        stop.set()
    for worker in workers:
        worker.result()
    cluster.kill_all()
    cluster.start_all()

    set_quota(cluster, "--project", projects[0])  # Waits for the trees that have been moved.
    expected = walk_usage(cluster, projects)
    assert len(expected) > 10
    with contextlib.suppress(AssertionError):
        wait_until(lambda: read_usage(cluster) == expected, "the collection of unlinked files", timeout=60)
    assert read_usage(cluster) == expected
    assert OTHER_USER.call(get_errno, os.mknod, projects[0] / "own") == errno.EDQUOT
    cluster.assert_fsck_passes()
