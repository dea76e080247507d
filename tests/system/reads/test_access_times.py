"""Reads update st_atime by the rule of relatime, on every mount (docs/users/differences.md)."""

import mmap
import os
import shutil
import subprocess
import time

import pytest

from support.files import KIB, write_file
from support.waiting import call_within, wait_until

OLD_TIME = 1_500_000_000


def read_file(path):
    path.read_bytes()


def read_mapping(path):
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:4] == b"\x7fELF"


def send_file(path):
    with path.open("rb") as source, open(os.devnull, "wb") as sink:
        assert os.sendfile(sink.fileno(), source.fileno(), 0, KIB) == KIB


def execute_file(path):
    subprocess.run([path], check=True)


def get_other_path(cluster, path):
    return cluster.mounts[1] / path.relative_to(cluster.mounts[0])


def create_old_file(path):
    write_file(path, 64 * KIB)
    path.read_bytes()
    os.utime(path, (OLD_TIME, OLD_TIME))
    return path


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("use_file", [read_file, read_mapping, send_file, execute_file])
def test_each_way_of_reading_updates_only_the_atime(shared_cluster, directory, use_file, is_released):
    path = directory / "program"
    shutil.copy("/usr/bin/true", path)
    use_file(path)
    if is_released:
        shared_cluster.archive_and_release(path)
    os.utime(path, (OLD_TIME, OLD_TIME))
    other_path = get_other_path(shared_cluster, path)
    before = path.stat()
    assert other_path.stat().st_atime == OLD_TIME
    start_time = time.time()

    use_file(path)

    after = path.stat()
    assert start_time <= after.st_atime <= time.time()
    assert (after.st_mtime_ns, after.st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)
    wait_until(lambda: other_path.stat().st_atime_ns == after.st_atime_ns, "the atime on the other mount")
    use_file(other_path)
    assert other_path.stat().st_atime_ns == after.st_atime_ns


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_read_through_an_earlier_descriptor_updates_the_atime(shared_cluster, directory, mode):
    path = create_old_file(directory / "file")
    with path.open(mode, buffering=0) as file:
        if mode == "rb":
            file.read()  # The next read is served from cached pages.
        os.utime(path, (OLD_TIME, OLD_TIME))
        os.pread(file.fileno(), KIB, 0)
        wait_until(lambda: get_other_path(shared_cluster, path).stat().st_atime > OLD_TIME, "the atime")


def test_other_calls_keep_the_atime(shared_cluster, directory):
    path = create_old_file(directory / "file")
    with path.open("ab") as file:
        file.write(b"x")
    descriptor = os.open(get_other_path(shared_cluster, path), os.O_RDONLY | os.O_NOATIME)
    assert os.read(descriptor, KIB)
    os.close(descriptor)
    shared_cluster.archive_and_release(path)
    shared_cluster.run_firn("hsm", "restore", "--wait", path)
    path.chmod(0o600)
    assert path.stat().st_atime == OLD_TIME


def test_time_that_is_set_after_a_read_stays(shared_cluster, directory):
    path = create_old_file(directory / "file")
    for _ in range(100):
        path.read_bytes()
        os.utime(path, (OLD_TIME, OLD_TIME))
        assert get_other_path(shared_cluster, path).stat().st_atime == OLD_TIME


def test_atime_is_durable_and_waits_for_no_paused_mount(cluster):
    path = create_old_file(cluster.mounts[0] / "file")
    cluster.restart_all(lease_duration="60s")
    assert get_other_path(cluster, path).stat().st_atime == OLD_TIME
    revocation_count = cluster.get_status()["locks"]["revocations_sent"]
    with cluster.pause(cluster.list_processes("mount")[1]):
        call_within(10, path.read_bytes)
        atime_ns = path.stat().st_atime_ns
        assert cluster.get_status()["locks"]["revocations_sent"] == revocation_count
    (cluster.mounts[0] / "later").touch()
    cluster.restart_all()
    assert path.stat().st_atime_ns == atime_ns > OLD_TIME * 10**9


@pytest.mark.cluster_options(shards=1)
def test_reads_of_a_file_with_a_future_mtime_cost_one_update_a_second(cluster):
    path = create_old_file(cluster.mounts[0] / "file")
    os.utime(path, (OLD_TIME, time.time() + 3600))
    access_times = set()
    start_time = time.time()
    for reader_path in [path, get_other_path(cluster, path)] * 200:
        reader_path.read_bytes()
        access_times.add(reader_path.stat().st_atime)
    assert min(access_times) >= start_time
    assert len(access_times) <= time.time() - start_time + 2
