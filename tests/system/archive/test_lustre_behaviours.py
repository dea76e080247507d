"""Behaviours that users of Lustre HSM expect. docs/users/using-firn.md lists the differences.

The numbers are those of the corresponding cases in Lustre's sanity-hsm.sh. The cases for races, mover faults, blocked
readers and imports are in those topics' own files.
"""

import errno
import mmap
import os
import shutil
import subprocess
import time

import pytest

from support.errors import raises_errno
from support.files import (
    KIB,
    MIB,
    append_bytes,
    assert_same_bytes,
    assert_tree_content,
    create_tree,
    read_without_atime,
    write_file,
)
from support.users import OTHER_USER, OWNER
from support.waiting import call_within, map_in_parallel, start_call, wait_until

SIZE = 100 * KIB


def write_through_mapping(path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:4] = b"edit"
        mapping.flush()


def get_exit_status(cluster, *arguments):
    return cluster.run_firn("hsm", *arguments, check=False).returncode


def get_counter(cluster, name):
    return cluster.get_status()["hsm"][name]


@pytest.fixture
def path(directory):
    """A file with the content that write_file gives for its name."""
    write_file(directory / "file", SIZE)
    (directory / "file").chmod(0o666)
    return directory / "file"


@pytest.fixture
def content(path):
    return path.read_bytes()


@pytest.mark.parametrize(
    ("change", "is_dirty"),
    [
        pytest.param(lambda path: os.truncate(path, 1), True, id="truncate"),
        pytest.param(lambda path: path.write_bytes(b"new"), True, id="rewrite"),
        pytest.param(lambda path: append_bytes(path, b"more"), True, id="append"),
        pytest.param(lambda path: path.open("wb").close(), True, id="o_trunc"),
        pytest.param(write_through_mapping, True, id="mmap"),
        pytest.param(lambda path: OTHER_USER.call(append_bytes, path, b"more"), True, id="other_user"),
        pytest.param(lambda path: path.chmod(0o600), False, id="chmod"),
        pytest.param(lambda path: os.chown(path, OWNER.uid, OWNER.gid), False, id="chown"),
        pytest.param(lambda path: path.read_bytes(), False, id="read"),
        pytest.param(lambda path: path.open("r+b").close(), False, id="open_for_writing"),
    ],
)
def test_only_a_change_of_content_makes_a_file_dirty(shared_cluster, path, change, is_dirty):
    """2, 3, 20, 24g"""
    shared_cluster.run_firn("hsm", "archive", "--wait", path)
    change(path)
    assert shared_cluster.get_state(path)["dirty"] == is_dirty
    assert get_exit_status(shared_cluster, "release", path) == int(is_dirty)


def test_requests_with_nothing_to_do_succeed_and_queue_nothing(shared_cluster, path, content):
    """1f, 4, 10b, 12d, 12n, 21"""
    shared_cluster.run_firn("hsm", "archive", "--wait", path)
    before = shared_cluster.get_status()["hsm"]
    for verb in ("cancel", "archive", "restore", "release", "release"):
        shared_cluster.run_firn("hsm", verb, path)
        assert shared_cluster.get_state(path)["status"] == "none"
    assert get_counter(shared_cluster, "restores_completed") == before["restores_completed"]
    assert_same_bytes(path.read_bytes(), content)
    path.chmod(0o600)
    shared_cluster.run_firn("hsm", "release", path)
    assert get_counter(shared_cluster, "archives_completed") == before["archives_completed"]


@pytest.mark.parametrize("verb", ["archive", "release"])
def test_owner_sets_a_flag_that_refuses_the_request(shared_cluster, path, run_firn_as, verb):
    """1A, 10c, 20, 114"""
    other_path = path.with_name("other")
    write_file(other_path, SIZE)
    os.chown(path, OWNER.uid, OWNER.gid)
    if verb == "release":
        shared_cluster.run_firn("hsm", "archive", "--wait", path, other_path)
    assert run_firn_as(OTHER_USER, "hsm", "set", f"--no{verb}", path).returncode == 1
    assert run_firn_as(OWNER, "hsm", "set", f"--no{verb}", path).returncode == 0
    assert shared_cluster.get_state(path)["flags"] == [f"no{verb}"]
    refusal = shared_cluster.run_firn("hsm", verb, path, other_path, check=False)
    assert refusal.returncode == 1
    assert f"{path}: The file has the flag no{verb}" in refusal.stderr
    shared_cluster.wait_until_idle()
    assert [state[f"{verb}d"] for state in shared_cluster.list_states(path, other_path)] == [False, True]
    assert run_firn_as(OWNER, "hsm", "clear", f"--no{verb}", path).returncode == 0
    shared_cluster.run_firn("hsm", verb, path)


def test_concurrent_readers_share_one_restore(shared_cluster, directories, path, content):
    """12b, 12g, 12q, 12s, 31, 57"""
    shared_cluster.archive_and_release(path)
    restore_count = get_counter(shared_cluster, "restores_completed")
    with shared_cluster.pause_archive():
        readers = [start_call((directory / "file").read_bytes) for directory in directories * 8]
        shared_cluster.wait_until_restoring(path)
        assert [call_within(5, (directory / "file").stat).st_size for directory in directories] == [SIZE, SIZE]
    for reader in readers:
        assert_same_bytes(reader.result(30), content)
    assert get_counter(shared_cluster, "restores_completed") == restore_count + 1


def test_parallel_submitters_and_readers_all_complete(shared_cluster, directories):
    """9a, 12t, 12u, 40, 254"""

    def cycle_file(index):
        content = write_file(directories[index % 2] / f"file{index}", SIZE)
        shared_cluster.archive_and_release(directories[0] / f"file{index}")
        assert_same_bytes((directories[1] / f"file{index}").read_bytes(), content)

    map_in_parallel(cycle_file, range(0, 48, 3), thread_count=8)
    assert shared_cluster.wait_until_idle()["temporary_files"] == 0


def test_root_handles_a_file_in_a_read_only_directory_without_changing_its_times(shared_cluster, path, content):
    """23, 24a, 24b"""
    os.chown(path, OWNER.uid, OWNER.gid)
    path.chmod(0o400)
    path.parent.chmod(0o555)
    before = path.stat()
    shared_cluster.archive_and_release(path)
    assert_same_bytes(OWNER.call(read_without_atime, path), content)
    for field in ("st_atime_ns", "st_mtime_ns", "st_ctime_ns", "st_mode", "st_uid"):
        assert getattr(path.stat(), field) == getattr(before, field), field


@pytest.mark.parametrize(
    "command",
    [
        "tar --sparse -cf - file | tar -xf - -C {output}",
        "tar --xattrs -cf - file | tar -xf - -C {output}",
        "cp --sparse=always file {output}",
        "cp --sparse=auto file {output}",
    ],
)
def test_copy_tools_do_not_take_a_stub_for_a_hole(shared_cluster, path, content, tmp_path, command):
    """24e, 24f, 228, 408"""
    shared_cluster.archive_and_release(path)
    subprocess.run(command.format(output=tmp_path), shell=True, check=True, cwd=path.parent)
    assert_same_bytes((tmp_path / "file").read_bytes(), content)


def test_released_program_runs_and_cannot_be_written_meanwhile(shared_cluster, directory):
    """30a, 30b, 30c"""
    program = directory / "sleep"
    shutil.copy(shutil.which("sleep"), program)
    content = program.read_bytes()
    shared_cluster.archive_and_release(program)
    subprocess.run([program, "0"], check=True)
    shared_cluster.run_firn("hsm", "release", program)
    child = shared_cluster.spawn(program, 60)
    with raises_errno(errno.ETXTBSY):
        append_bytes(program, b"more")
    child.kill()
    child.wait()
    assert_same_bytes(program.read_bytes(), content)


@pytest.mark.parametrize("size", [2 * SIZE, SIZE // 2, 0])
def test_truncated_stub_has_the_right_size_and_content(shared_cluster, directories, path, content, size):
    """37, 58, 113"""
    shared_cluster.archive_and_release(path)
    os.truncate(path, size)
    other_path = directories[1] / "file"
    assert (other_path.stat().st_size, shared_cluster.get_state(other_path)["dirty"]) == (size, True)
    assert_same_bytes(other_path.read_bytes(), content[:size].ljust(size, b"\0"))
    shared_cluster.archive_and_release(path)
    assert_same_bytes(other_path.read_bytes(), content[:size].ljust(size, b"\0"))


def test_read_only_mount_allows_only_restores(cluster):
    """24d"""
    content = cluster.create_released_file("file", SIZE)
    view = cluster.scratch_directory / "read_only"
    view.mkdir()
    subprocess.run(["mount", "--bind", "-o", "ro", cluster.mounts[0], view], check=True)
    try:
        cluster.run_firn("hsm", "restore", "--wait", view / "file")
        assert [get_exit_status(cluster, verb, view / "file") for verb in ("archive", "release")] == [1, 1]
        cluster.run_firn("hsm", "release", cluster.mounts[0] / "file")
        assert_same_bytes((view / "file").read_bytes(), content)
    finally:
        subprocess.run(["umount", view], check=True)


def test_copy_is_purged_only_with_the_last_link(cluster):
    """26a, 26b, 61, 105"""
    content = cluster.create_released_file("file", SIZE)
    root = cluster.mounts[0]
    os.link(root / "file", root / "link")
    (root / "file").unlink()
    time.sleep(3)
    assert_same_bytes((root / "link").read_bytes(), content)
    write_file(root / "queued", SIZE)
    with cluster.pause_archive():
        cluster.run_firn("hsm", "archive", root / "queued")
        for name in ("link", "queued"):
            call_within(5, (root / name).unlink)
        assert cluster.get_status()["hsm"]["archives_cancelled"] == 1
    cluster.wait_until_empty()


@pytest.mark.cluster_options(archive_bandwidth="1MiB")
@pytest.mark.parametrize(
    ("change", "attempt"),
    [
        pytest.param(lambda path: append_bytes(path, b"more"), 2, id="write"),
        pytest.param(lambda path: os.truncate(path, 3 * MIB), 2, id="truncate"),
        pytest.param(lambda path: path.chmod(0o600), 1, id="chmod"),
    ],
)
def test_change_during_an_archive_never_leaves_an_outdated_clean_copy(cluster, change, attempt):
    """54, 55, 56"""
    path = cluster.mounts[0] / "file"
    write_file(path, 4 * MIB)
    cluster.run_firn("hsm", "archive", path)
    wait_until(lambda: cluster.get_state(path)["status"] == "running", "the claim", interval=0.01)
    change(path)
    expected = path.read_bytes()
    wait_until(
        lambda: f'"attempt":{attempt}' in cluster.run_firn("hsm", "queue", "--json", path.parent).stdout, "attempt"
    )
    cluster.archive_and_release(path)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), expected)


def test_dead_client_leaves_a_file_dirty_only_if_it_committed_a_write(cluster):
    """52, 53"""
    names = ("written", "read")
    for name in names:
        write_file(cluster.mounts[0] / name, SIZE)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
    descriptors = [os.open(cluster.mounts[1] / name, os.O_RDWR) for name in names]
    os.write(descriptors[0], b"edit")
    os.fsync(descriptors[0])
    os.read(descriptors[1], SIZE)
    cluster.kill(cluster.list_processes("mount")[1])
    for descriptor in descriptors:
        with raises_errno(errno.ENOTCONN):
            os.close(descriptor)
    assert [cluster.get_state(cluster.mounts[0] / name)["dirty"] for name in names] == [True, False]


@pytest.mark.cluster_options(archive_bandwidth="1MiB", archive_drives=2)
def test_restore_overtakes_queued_archives_which_can_be_cancelled(cluster):
    """103, 200, 260"""
    content = cluster.create_released_file("stub", SIZE)
    backlog = cluster.mounts[0] / "backlog"
    backlog.mkdir()
    for index in range(40):
        write_file(backlog / f"file{index}", MIB)
    cluster.run_firn("hsm", "archive", "-r", backlog)
    assert_same_bytes(call_within(20, (cluster.mounts[0] / "stub").read_bytes), content)
    cluster.run_firn("hsm", "cancel", "-r", backlog)
    statuses = [state["status"] for state in cluster.list_states("-r", backlog) if not state["archived"]]
    assert len(statuses) >= 20
    assert set(statuses) == {"cancelled"}


def test_backlog_waits_for_movers_that_start_late(cluster, is_full_size):
    """50, 106, 255, 402b, 409"""
    root, file_count = cluster.mounts[0], 10_000 if is_full_size else 250
    movers = cluster.list_processes("mover")
    cluster.kill(*movers)
    paths = []
    for index, factor in enumerate((1, 2, 1)):
        paths += create_tree(cluster.mounts, f"batch{index}", factor * file_count, KIB)
        cluster.run_firn("hsm", "archive", "-r", root / f"batch{index}")
    assert get_counter(cluster, "queued") == len(paths)
    assert call_within(5, os.stat, root / paths[0]).st_size == KIB
    for mover in movers:
        cluster.start(mover)
    assert cluster.wait_until_idle(timeout=120)["archives_completed"] == len(paths)
    cluster.run_firn("hsm", "release", "-r", root)
    assert_tree_content(cluster.mounts[1], paths[::file_count], KIB)


def test_repeated_requests_across_a_failover_restore_once(cluster):
    """107, 407"""
    content = cluster.create_released_file("file", SIZE)
    with cluster.pause_archive():
        readers = [cluster.start_blocked_reader(mount / "file") for mount in cluster.mounts]
        shard_id = (cluster.mounts[0] / "file").stat().st_ino >> 48
        leader = next(shard["leader"] for shard in cluster.get_status()["shards"] if shard["id"] == shard_id)
        cluster.kill(cluster.get_process(leader))
        cluster.run_firn("hsm", "restore", cluster.mounts[1] / "file")
    for reader in readers:
        assert_same_bytes(reader.result(60), content)
    assert cluster.wait_until_idle()["restores_completed"] == 1


@pytest.mark.cluster_options(meta_nodes=5)
def test_shards_archive_and_restore_while_another_has_no_majority(cluster):
    """400, 401, 403, 404, 405"""
    stopped_names = {"meta-3", "meta-4"}
    serving_ids = [
        shard["id"]
        for shard in cluster.get_status()["shards"]
        if not stopped_names <= {replica["node"] for replica in shard["replicas"]}
    ]
    contents = {}
    for index in range(8):
        name = f"directory{index}/file"
        (cluster.mounts[0] / name).parent.mkdir()
        content = write_file(cluster.mounts[0] / name, SIZE, seed=name)
        if (cluster.mounts[0] / name).stat().st_ino >> 48 in serving_ids:
            contents[name] = content
    assert 1 < len(contents) < 8
    cluster.kill(*map(cluster.get_process, stopped_names))
    cluster.archive_and_release(*(cluster.mounts[0] / name for name in contents), timeout=60)
    for name, content in contents.items():
        assert_same_bytes(call_within(60, (cluster.mounts[1] / name).read_bytes), content)
