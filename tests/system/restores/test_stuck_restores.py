"""A restore ends if a copy is available, and otherwise fails or shows an error."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.archive_nodes import move_to_tmpfs
from support.backend_fixtures import provide_backend  # noqa: F401
from support.commands import (
    SINGLE_NODE_OPTIONS,
    assert_readable,
    assert_reader_returns,
    copy_executable,
    get_node_status,
    release_to_backend,
    spawn_reader,
)
from support.files import KIB, MIB, create_directories, write_file
from support.manifest import format_manifest, run_import
from support.marks import reproduces_open_bug, requires_root
from support.partition import ISOLATED_GID, create_network_namespace, cut_off_from_group
from support.users import OWNER
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(archive_seal_delay="1s", **SINGLE_NODE_OPTIONS)]

FILE_SIZE = 100 * KIB
READ_ONLY_GET_HOOK = '[ "$1" != get ] || exec install -m 400 "$FIRN_ARCHIVE_DIRECTORY/$FIRN_ARCHIVE_NODE/$2" "$3"'


def restart_as_user(cluster, node, backend):
    """Runs `node` without privileges, as the packaged service does."""
    cluster.kill(node)
    (prefix := cluster.scratch_directory / "service").mkdir()
    shutil.copytree(cluster.directory / "certificates", prefix / "certificates")
    shutil.copy(cluster.directory / "firn.toml", prefix)
    os.rename(node.data_dir, prefix / "data")
    subprocess.run(["chown", "-R", f"{OWNER.uid}:{OWNER.gid}", prefix, backend.directory], check=True)
    reader, writer = os.pipe()
    command = [copy_executable(cluster, prefix), "serve", "--config", prefix / "firn.toml", "--name", node.name]
    command += ["--data-dir", prefix / "data", "--ready-fd", writer]
    cluster.spawn(*command, user=OWNER.uid, group=OWNER.gid, pass_fds=[writer], cwd="/")
    os.close(writer)
    with open(reader, "rb") as pipe:
        assert pipe.read(1), f"{node.name} does not start as uid {OWNER.uid}"


@pytest.mark.cluster_options(archive_nodes=1)
def test_volume_is_recalled_into_a_read_only_file(stopped_cluster, backend):
    cluster = stopped_cluster
    cluster.start_all()
    restart_as_user(cluster, cluster.get_process("archive-0"), backend)
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    release_to_backend(cluster, cluster.mounts[0] / "file")

    backend.set_hook(READ_ONLY_GET_HOOK)

    assert_readable(cluster, cluster.mounts[0] / "file", content)


@reproduces_open_bug("the restore of an imported object that exceeds the node's disk waits for ever, without an error")
def test_restore_of_an_oversized_object_ends_or_shows_an_error(stopped_cluster, backend):
    def has_ended_or_shows_error():
        return reader.poll() is not None or get_node_status(cluster, "archive-0").get("storage_error")

    cluster = stopped_cluster
    cluster.start_all()
    move_to_tmpfs(cluster, "archive-0", 64 * MIB)
    backend.put_site_object("key", bytes(60 * MIB))
    run_import(cluster, format_manifest([["file", 60 * MIB, 0, 0, 644, 1, 1, "-", "archive-0", "object", "key"]]))

    reader = cluster.spawn("md5sum", cluster.mounts[0] / "file")

    wait_until(has_ended_or_shows_error, "the end of the read, or a storage error", 30, 1)


@pytest.mark.cluster_options(archive_volume_size=f"{FILE_SIZE}B")
@pytest.mark.usefixtures("backend")
@reproduces_open_bug("a volume that is online on a node that no mover reaches is not recalled elsewhere", is_slow=True)
def test_other_copy_is_recalled_if_the_movers_cannot_reach_a_node(stopped_cluster):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all()
    for mover in cluster.list_processes("mover"):
        cluster.kill(mover)
        cluster.start(mover, group=ISOLATED_GID)
    # Separate directories keep one read from prefetching another file.
    paths = [directory / "file" for directory in create_directories(cluster.mounts[0], 12)]
    contents = [write_file(path, FILE_SIZE, str(path)) for path in paths]
    release_to_backend(cluster, cluster.mounts[0])

    with cut_off_from_group(cluster, cluster.get_process("archive-0")):
        for reader, content in zip([spawn_reader(cluster, path) for path in paths], contents, strict=True):
            assert_reader_returns(reader, content, 60)


@reproduces_open_bug("a waiting restore never uses a copy whose node had started once without its disk")
def test_waiting_restore_uses_a_node_that_returns_with_its_disk(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    node, other_node = cluster.list_processes("archive")
    cluster.kill(node, other_node)
    saved_directory = Path(node.data_dir).rename(cluster.scratch_directory / "saved")
    node = cluster.start(node)
    reader = spawn_reader(cluster, cluster.mounts[0] / "file")
    # Lets the restore try the node without its disk.
    time.sleep(10)

    cluster.kill(node)
    cluster.roll_back(node, saved_directory)
    cluster.start(node)

    assert_reader_returns(reader, content)
