"""Retirements, scrubs, verifications and first starts of nodes with a back end."""

import shutil
import time
from pathlib import Path

import pytest

from support.archive_nodes import move_to_tmpfs
from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.backends import EXAMPLE_SCRIPT, list_volume_objects, set_backend_keys
from support.commands import SINGLE_NODE_OPTIONS, get_node_status, release_to_backend
from support.disk_faults import flip_bit
from support.files import KIB, MIB, create_tree, make_content, write_file
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import reproduces_open_bug, requires_root
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)


@pytest.mark.cluster_options(archive_drives=2, archive_mount_latency="2s", repack_delay="0s", archive_seal_delay="1s")
def test_retirement_ends_beside_a_waiting_repack(cluster, backend):
    def store_files(*names):
        for name in names:
            write_file(mount / name, 100 * KIB)
        release_to_backend(cluster, *(mount / name for name in names))

    def archive_new_file():
        write_file(path := mount / str(time.monotonic_ns()), 7)
        cluster.run_firn("hsm", "archive", path)

    def has_retirement_ended():
        archive_new_file()
        return retirement.poll() is not None

    mount = cluster.mounts[0]
    store_files("distrusted")
    volume = next(volume["volume"] for volume in cluster.list_volumes() if volume["node"] == "archive-0")
    store_files("kept", "deleted")
    (mount / "deleted").unlink()
    wait_until(lambda: get_node_status(cluster, "archive-0")["dead_bytes"] > 0, "a sparse volume")
    for _ in range(2):
        archive_new_file()
        time.sleep(1)

    cluster.run_firn("volume", "repack", "--live-percent", 80, mount)
    retirement = cluster.spawn(cluster.binary_directory / "firn", "volume", "retire", "--wait", mount, volume)

    wait_until(has_retirement_ended, "the end of the retirement", 75, 1)
    assert retirement.returncode == 0


@requires_root
@pytest.mark.cluster_options(archive_nodes=1, archive_volume_size="2MiB")
def test_imported_volume_above_half_of_the_spool_is_retired(cluster, backend):
    rows = write_volumes(cluster, {f"run-{index}": make_content(index, MIB) for index in range(40)}, [0])
    number = rows[0][-2]
    path = get_volume_path(cluster, 0, number)
    external_path = path.rename(cluster.scratch_directory / "volume.tar")
    move_to_tmpfs(cluster, "archive-0", 64 * MIB)
    path.symlink_to(external_path)
    run_import(cluster, format_manifest(rows))
    volume = cluster.get_state(cluster.mounts[0] / "run-0")["volume"]

    cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], volume)


@pytest.mark.timeout(400)
@pytest.mark.cluster_options(archive_nodes=1, archive_volume_size="64KiB", archive_scrub_period="60s")
@reproduces_open_bug("the scrubber recalls one volume in 5 s at most, and so misses scrub_interval", is_slow=True)
def test_scrub_of_many_volumes_meets_its_interval(cluster, backend):
    create_tree(cluster.mounts[:1], "files", 60, 64 * KIB)
    release_to_backend(cluster, cluster.mounts[0])
    cluster.stop_all()
    set_backend_keys(cluster, scrub_interval='"60s"', cache_duration='"0s"')
    backend.set_hook('case "$1 $2" in get*.volume) sleep 3 ;; esac')
    flip_bit(backend.directory / "objects/archive-0" / list_volume_objects(backend, "archive-0")[-1], 32 * KIB)

    cluster.start_all()

    wait_until(lambda: cluster.get_status()["archive"]["bad_copies_found"], "the detection of the bad copy", 170, 2)


@requires_root
@pytest.mark.cluster_options(archive_nodes=1)
@reproduces_open_bug("an archive gives ENOSPC while the previous volume is downloaded for its verification")
def test_archive_waits_for_the_space_of_a_verification(cluster, backend):
    move_to_tmpfs(cluster, "archive-0", 128 * MIB)
    flag, mount = backend.directory / "is-downloading", cluster.mounts[0]
    backend.set_hook(f'case "$1 $2" in get*.volume) {EXAMPLE_SCRIPT} "$@"; touch {flag}; exec sleep 20 ;; esac')
    write_file(mount / "first", 20 * MIB)
    write_file(mount / "second", 50 * MIB)
    cluster.run_firn("hsm", "archive", "--wait", mount / "first")
    wait_until(flag.exists, "the verification", 60)

    cluster.run_firn("hsm", "archive", "--wait", mount / "second")


@reproduces_open_bug("two nodes that start on one empty store both leave an owner object, which blocks the store")
def test_store_is_usable_after_two_nodes_have_claimed_it(cluster, backend):
    nodes = cluster.list_processes("archive")
    commands = [Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[1:-1] for node in nodes]
    cluster.kill(*nodes)
    for node in nodes:
        cluster.wipe(node)
        shutil.rmtree(backend.directory / "objects" / node.name)
    backend.set_hook('FIRN_ARCHIVE_NODE=archive-0; case "$1 ${3-}" in "put owner-"*) sleep 3 ;; esac')
    executable = cluster.binary_directory / "firn"
    processes = [cluster.spawn(executable, *command, cwd=cluster.directory) for command in commands]
    time.sleep(10)  # Both nodes store their claims, and read the other's.
    for process in processes:
        process.kill()
        process.wait()

    backend.set_hook("")
    for node in nodes:
        cluster.run_firn("cluster", "start", "--dir", cluster.directory, node.name, check=False)
    write_file(cluster.mounts[0] / "file", 1)
    cluster.run_firn("hsm", "archive", cluster.mounts[0] / "file")

    wait_until(lambda: cluster.get_status()["archive"]["uploads_completed"] == 2, "an upload by each node", 30, 1)
