"""An archive attempt that can no longer complete gives up its volumes. See docs/design/restores.md."""

import concurrent.futures
import contextlib

import pytest

from support import partition
from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.waiting import start_call, wait_until


def start_archive(cluster, size, received_size, preceding_paths=()):
    """Returns once each of the two archive nodes has received `received_size` bytes of a new file, on average."""
    path = cluster.mounts[0] / "large"
    write_file(path, size)
    cluster.run_firn("hsm", "archive", *preceding_paths, path)
    wait_until(lambda: cluster.get_status()["archive"]["bytes_written"] >= 2 * received_size, "the transfer", 90)


def read_within(cluster, path, timeout):
    """Returns None, and cancels the restore, if the read takes over `timeout` seconds."""
    reader = start_call(path.read_bytes)
    if concurrent.futures.wait([reader], timeout).done:
        return reader.result()
    cluster.run_firn("hsm", "cancel", path)
    concurrent.futures.wait([reader], 30)
    return None


@pytest.mark.cluster_options(shards=1, archive_bandwidth="8MiB")
@pytest.mark.parametrize("has_archive", [False, True])
def test_archive_gives_way_to_a_reader_of_its_volume(cluster, has_archive):
    content = cluster.create_released_file("small", 16 * KIB)
    if has_archive:
        start_archive(cluster, 192 * MIB, 96 * MIB)
    assert read_within(cluster, cluster.mounts[0] / "small", 11) == content


@pytest.mark.cluster_options(shards=1, archive_bandwidth="8MiB")
def test_batch_with_a_complete_copy_is_preempted_by_a_reader(cluster):
    content = cluster.create_released_file("small", 16 * KIB)
    preceding_path = cluster.mounts[0] / "first"
    write_file(preceding_path, 100 * KIB)
    start_archive(cluster, 192 * MIB, 96 * MIB, [preceding_path])
    assert read_within(cluster, cluster.mounts[0] / "small", 11) == content


@requires_root
@pytest.mark.cluster_options(shards=1, archive_bandwidth="1MiB")
@pytest.mark.parametrize("fault", ["kill", "partition"])
def test_faulty_mover_gives_up_its_volumes(stopped_cluster, fault):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mover-0")
    cluster.kill(cluster.get_process("mover-1"))
    content = cluster.create_released_file("small", 16 * KIB)
    start_archive(cluster, 24 * MIB, 4 * MIB)
    cluster.start(cluster.get_process("mover-1"))
    with contextlib.ExitStack() as faults:
        if fault == "kill":
            cluster.kill(cluster.get_process("mover-0"))
        else:
            ports = ", ".join(map(partition.get_port, cluster.list_processes("meta")))
            rule = f"meta skgid {partition.ISOLATED_GID} tcp dport {{ {ports} }} counter drop"
            faults.enter_context(partition.drop_packets(cluster, [rule]))
        result = read_within(cluster, cluster.mounts[0] / "small", 20)
    assert result == content
