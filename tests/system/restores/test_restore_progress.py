"""A reader of a released file is served whenever a drive, a copy and space are available."""

import os
import time
from pathlib import Path

import pytest

from support.files import KIB, MIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.partition import ISOLATED_GID, drop_packets, get_port, start_isolatable
from support.waiting import call_within, wait_until

pytestmark = pytest.mark.cluster_options(shards=1, mounts=1, archive_seek_time="50ms")

FAILOVER_TIMEOUT = 30


@pytest.mark.cluster_options(archive_drives=4, archive_volume_size="12MiB")
def test_reader_preempts_a_bulk_restore_beside_a_long_read(cluster):
    mount = cluster.mounts[0]
    cluster.create_released_file("large", 16 * MIB)
    (mount / "bulk").mkdir()
    for index in range(48 * 4):
        write_file(mount / "bulk" / f"file{index:03}", 256 * KIB)
    cluster.archive_and_release(mount / "bulk")
    cluster.create_released_file("fills_the_volume", 13 * MIB)
    content = cluster.create_released_file("small", 64 * KIB)
    # Each volume now takes 48 s or more.
    cluster.restart_all(archive_bandwidth="256KiB")

    cluster.spawn("dd", f"if={mount / 'large'}", "of=/dev/null", "status=none")
    wait_until(lambda: cluster.get_state(mount / "large")["status"] == "running", "the long read's restore")
    cluster.run_firn("hsm", "restore", "-r", mount / "bulk")
    wait_until(lambda: cluster.get_status()["hsm"]["restores_completed"] >= 12, "the bulk restore's first files")
    assert_same_bytes(call_within(10, (mount / "small").read_bytes), content)


@pytest.mark.cluster_options(archive_bandwidth="512KiB")
def test_reader_preempts_an_archive_to_its_volume(cluster):
    mount = cluster.mounts[0]
    content = cluster.create_released_file("small", 64 * KIB)
    (mount / "bulk").mkdir()
    for index in range(192):
        write_file(mount / "bulk" / f"file{index:03}", 256 * KIB)
    cluster.run_firn("hsm", "archive", "-r", mount / "bulk")
    wait_until(lambda: cluster.get_status()["hsm"]["archives_completed"] >= 5, "the bulk archive's first files")
    assert_same_bytes(call_within(10, (mount / "small").read_bytes), content)


@pytest.mark.cluster_options(fast_tier_capacity="40MiB")
def test_truncated_file_needs_only_its_current_size(cluster):
    path, other_path = cluster.mounts[0] / "truncated", cluster.mounts[0] / "resident"
    content = cluster.create_released_file(path.name, 24 * MIB)
    os.truncate(path, 4 * KIB)
    other_path.touch()
    cluster.run_firn("hsm", "set", "--norelease", other_path)
    write_file(other_path, 24 * MIB)
    assert_same_bytes(call_within(30, path.read_bytes), content[: 4 * KIB])


@requires_root
@pytest.mark.cluster_options(leader_balancing_delay="1s")
def test_restore_while_the_scheduler_cannot_reach_the_archive(stopped_cluster):
    cluster = stopped_cluster
    start_isolatable(cluster, "meta-0")
    cluster.create_released_file("first", MIB)
    content = cluster.create_released_file("second", MIB)
    wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == "meta-0", "meta-0 to lead shard 1")

    ports = ", ".join(map(get_port, cluster.list_processes("archive")))
    with drop_packets(cluster, [f"meta skgid {ISOLATED_GID} tcp dport {{ {ports} }} counter drop"]):
        # The scheduler probes the archive nodes only while it has work, with a timeout of 2 s.
        cluster.run_firn("hsm", "restore", cluster.mounts[0] / "first")
        time.sleep(4)
        assert_same_bytes(call_within(FAILOVER_TIMEOUT, (cluster.mounts[0] / "second").read_bytes), content)


@requires_root
def test_restore_uses_the_other_copy_if_reads_hang(cluster):
    content = cluster.create_released_file("file", MIB)
    node = cluster.get_process("archive-0")
    filters = [f"--trace-path={path}" for path in Path(node.data_dir, "volumes").rglob("*")]
    options = ["--follow-forks", "--trace=pread64", "--inject=pread64:delay_enter=600s", "--output=/dev/null"]
    tracer = cluster.spawn("strace", *options, *filters, "--attach", node.pid)
    try:
        threads = list(Path(f"/proc/{node.pid}/task").iterdir())
        wait_until(lambda: all("TracerPid:\t0" not in (path / "status").read_text() for path in threads), "strace")
        assert_same_bytes(call_within(FAILOVER_TIMEOUT, (cluster.mounts[0] / "file").read_bytes), content)
    finally:
        tracer.kill()
