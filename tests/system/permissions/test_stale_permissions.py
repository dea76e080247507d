"""Another mount's change of the group of a file whose attribute replies the kernel discards."""

import errno
import os
import subprocess
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import OpenBugError, check_symptom, expect_failure, requires_root
from support.users import GROUP_MEMBER

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

UNTRACEABLE_ACCESS = expect_failure(
    "an untraceable access(2) uses the former group during a long write", raises=OpenBugError
)


def create_group_file(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(b"secret")
    os.chown(paths[1], 0, GROUP_MEMBER.groups[0])
    paths[1].chmod(0o640)
    return paths


@pytest.mark.parametrize("access_mode", ["rw", "ro"])
def test_former_group_member_cannot_open_a_released_file(cluster, access_mode):
    paths = create_group_file(cluster)
    cluster.archive_and_release(paths[1])
    subprocess.run(["mount", "--internal-only", "-o", f"remount,bind,{access_mode}", cluster.mounts[0]], check=True)
    with cluster.pause_archive(), paths[0].open("rb"):
        os.chown(paths[1], 0, 0)
        assert GROUP_MEMBER.call(get_errno, os.open, paths[0], os.O_RDONLY) == errno.EACCES


@pytest.mark.parametrize(
    ("write_size", "is_untraceable", "calls_access"),
    [
        (1, False, True),
        (1, True, True),
        (12 * MIB, False, True),
        (12 * MIB, True, False),
        pytest.param(12 * MIB, True, True, marks=UNTRACEABLE_ACCESS),
    ],
)
def test_former_group_member_has_no_access_during_a_long_write(
    stopped_cluster, write_size, is_untraceable, calls_access
):
    cluster = stopped_cluster
    cluster.denies_tracing = is_untraceable
    partition.create_network_namespace(cluster)
    cluster.start_all()
    paths = create_group_file(cluster)
    script = f'exec 3<>"$0"; read <&3; echo; exec dd if=/dev/urandom bs={write_size} count=1 conv=fsync >&3'
    data_packets = f"tcp dport {partition.get_port(cluster.get_process('data-0'))}"
    with partition.slow_down_packets(cluster, data_packets, bits_per_second=1e7), paths[1].open("rb"):
        writer = cluster.spawn("bash", "-c", script, paths[0], stdout=subprocess.PIPE)
        writer.stdout.readline()
        time.sleep(0.5)
        os.chown(paths[1], 0, 0)
        has_access = calls_access and GROUP_MEMBER.call(os.access, paths[0], os.R_OK)
        error = GROUP_MEMBER.call(get_errno, os.open, paths[0], os.O_RDONLY)
        assert writer.wait(timeout=60) == 0
    assert error == errno.EACCES
    check_symptom(has_access, expected=False, symptom=True)
