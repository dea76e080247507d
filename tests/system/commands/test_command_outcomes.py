"""`firn undelete` in a bind mount, exit statuses in an outage, and a drain beside lost data."""

import os
import subprocess

import pytest

from support.archive_nodes import run_node_command
from support.disk_faults import find_stored_copies
from support.files import KIB, write_file
from support.marks import requires_root
from support.users import OTHER_USER, OWNER
from support.waiting import map_in_parallel, wait_until

FILE_SIZE = 100 * KIB
RETRY_STATUS = 75
# A drain of a few chunks takes about 1 s.
DRAIN_TIMEOUT = 20

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def test_undelete_in_a_bind_mount_exposes_no_private_file(shared_cluster, directory, run_firn_as):
    home = directory / "home"
    project = home / "project"
    project.mkdir(parents=True)
    write_file(project / "secret", FILE_SIZE)
    for path, mode in ((home, 0o700), (project, 0o777), (project / "secret", 0o644)):
        os.chown(path, OWNER.uid, OWNER.gid)
        path.chmod(mode)
    shared_cluster.run_firn("hsm", "archive", "--wait", project / "secret")
    (project / "secret").unlink()
    home.chmod(0o755)
    bind_mount = shared_cluster.scratch_directory / "bind"
    bind_mount.mkdir()
    subprocess.run(["mount", "--bind", project, bind_mount], check=True)

    try:
        run_firn_as(OTHER_USER, "undelete", bind_mount / "secret")
    finally:
        subprocess.run(["umount", "--lazy", bind_mount], check=True)

    assert os.listdir(project) == []


def test_commands_that_resolve_their_paths_exit_with_75_in_an_outage(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    cluster.kill(*cluster.list_processes("meta"))
    wait_until(lambda: not os.path.exists(directory), "the end of the mount's leases", 60)
    commands = [("undelete", directory / "file"), ("hsm", "state", "-r", cluster.mounts[0])]

    statuses = map_in_parallel(lambda command: cluster.run_firn(*command, check=False).returncode, commands)

    assert statuses == [RETRY_STATUS, RETRY_STATUS]


def test_drain_of_a_data_node_with_a_lost_chunk_returns(cluster):
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    for node in cluster.list_processes("data"):
        for path, offset in wait_until(lambda node=node: find_stored_copies(node, content), "the replica"):
            with path.open("r+b") as segment:
                segment.seek(offset)
                segment.write(bytes(KIB))
    assert cluster.run_firn("fsck", "--verify-content", cluster.mounts[0], check=False).returncode == 1
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data")

    result = run_node_command(cluster, "drain", "data-0", "--wait", check=False, timeout=DRAIN_TIMEOUT)

    assert result.returncode in (0, 1)
