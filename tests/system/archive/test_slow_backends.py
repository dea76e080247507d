"""Back ends that are slow or fail now and then, within the command contract of docs/operators/archive.md."""

import os
import time

import pytest

from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.commands import SINGLE_NODE_OPTIONS, assert_readable, release_to_backend
from support.files import KIB, create_tree, write_file
from support.manifest import format_manifest, run_import
from support.marks import reproduces_open_bug
from support.recovery import run_operator_command, swap_metadata_disks

pytestmark = pytest.mark.cluster_options(archive_seal_delay="1s", **SINGLE_NODE_OPTIONS)

# A node relies on a complete listing for this time.
MAX_LISTING_AGE = 120


def assert_objects_are_imported(cluster, backend, count, import_stat_prologue):
    backend.set_hook(f'if [ "$1" = import-stat ]; then {import_stat_prologue}; echo 4; exit; fi')
    rows = ([f"run/{key}", 4, 0, 0, 644, 1, 1, "-", "archive-0", "object", key] for key in range(count))

    run_import(cluster, format_manifest(rows))

    assert len(os.listdir(cluster.mounts[0] / "run")) == count


def test_import_repeats_a_failed_stat(cluster, backend):
    assert_objects_are_imported(
        cluster, backend, 100, f'[ "$2" != 50 ] || ! mkdir {backend.directory}/failed || exit 1'
    )


@reproduces_open_bug("an import always times out if each import-stat takes 16 s", is_slow=True)
def test_import_waits_for_slow_stats(cluster, backend):
    assert_objects_are_imported(cluster, backend, 512, "sleep 16")


@pytest.mark.cluster_options(archive_nodes=1)
@reproduces_open_bug("a node with an empty disk exits at each start if `list` takes over 20 s")
def test_node_recovers_from_a_backend_with_a_slow_listing(cluster, backend):
    content = write_file(cluster.mounts[0] / "file", 100 * KIB)
    release_to_backend(cluster, cluster.mounts[0] / "file")
    cluster.kill(node := cluster.get_process("archive-0"))
    cluster.wipe(node)
    backend.set_hook('[ "$1" != list ] || sleep 22')

    cluster.start(node)

    assert_readable(cluster, cluster.mounts[0] / "file", content, 120)


@pytest.mark.timeout(600)
@pytest.mark.cluster_options(shards=1, movers=1, archive_volume_size="1MiB")
@reproduces_open_bug("a backup restore fails if `stat` takes 1 s and `list` takes minutes", is_slow=True)
def test_backup_is_restored_with_a_slow_backend(cluster, backend):
    create_tree(cluster.mounts, "files", 6144, 1500)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
    cluster.wait_until_stored()
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")
    backend.set_hook("case $1 in stat) sleep 1 ;; list) sleep 240 ;; esac")
    time.sleep(MAX_LISTING_AGE + 5)
    swap_metadata_disks(cluster)

    result = run_operator_command(cluster, "backup", "restore", cluster.scratch_directory / "backup", check=False)

    assert result.returncode == 0, result.stderr
