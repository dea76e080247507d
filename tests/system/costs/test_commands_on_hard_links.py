"""Commands on files that have, or once had, several names."""

import os

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.marks import reproduces_open_bug
from support.partial_outage import ROOT_SHARD, create_directory_on_shard
from support.processes import get_cpu_seconds

pytestmark = [pytest.mark.load, pytest.mark.cluster_options(mounts=1)]


def measure_metadata_cpu_seconds(cluster, *arguments):
    pids = [server.pid for server in cluster.list_processes("meta")]
    start_seconds = sum(map(get_cpu_seconds, pids))
    cluster.run_firn(*arguments)
    return sum(map(get_cpu_seconds, pids)) - start_seconds


@pytest.mark.timeout(400)
@reproduces_open_bug("`firn rm -r` times out on a file with thousands of names on other shards")
def test_rm_removes_a_file_with_thousands_of_names(cluster):
    mount = cluster.mounts[0]
    tree = create_directory_on_shard(mount, mount / "tree", ROOT_SHARD)
    os.mknod(tree / "file")
    for directory_index in range(12):
        directory = create_directory_on_shard(tree, tree / str(directory_index), 2 + directory_index % 7)
        for index in range(500):
            os.link(tree / "file", directory / str(index))

    cluster.run_firn("rm", "-r", tree)

    assert not tree.exists()


@pytest.mark.timeout(400)
@reproduces_open_bug("`changelog read` searches a whole directory for each file that was linked and unlinked")
def test_change_log_read_does_not_search_a_directory_for_each_file(cluster):
    mount = cluster.mounts[0]
    (row,) = write_volumes(cluster, {"empty": b""}, [0])
    run_import(cluster, format_manifest([f"large/{index}", *row[1:]] for index in range(200_000)))
    cluster.run_firn("changelog", "register", "mirror", mount)
    for index in range(300):
        temporary_path, path = mount / f"large/temporary-{index}", mount / f"large/final-{index}"
        temporary_path.touch()
        os.link(temporary_path, path)
        temporary_path.unlink()
        path.chmod(0o444)

    search_seconds = measure_metadata_cpu_seconds(cluster, "find", mount / "large", "--name", "absent")
    read_seconds = measure_metadata_cpu_seconds(cluster, "changelog", "read", "mirror", mount)

    assert read_seconds < 10 * search_seconds + 2
