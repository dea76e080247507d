"""Commands that set up or inspect a running cluster, also as an ordinary user."""

import json
import shutil
import subprocess

from support.files import assert_same_bytes
from support.recovery import read_cluster_status
from support.waiting import wait_until

# For tests that inject no fault into the metadata or data nodes.
SINGLE_NODE_OPTIONS = {"meta_nodes": 1, "data_nodes": 1, "shards": 2, "archive_seek_time": "10ms"}


def copy_executable(cluster, prefix):
    """Returns the path of a copy of `firn` below `prefix`, because the build directory may be private."""
    if not (executable := prefix / "bin/firn").exists():
        executable.parent.mkdir()
        shutil.copy(cluster.binary_directory / "firn", executable)
        if (libraries := cluster.binary_directory.with_name("lib")).exists():
            shutil.copytree(libraries, prefix / "lib")
    return executable


def run_as_user(user, *command, timeout=200):
    identity = {"user": user.uid, "group": user.gid, "extra_groups": user.groups}
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, cwd="/", timeout=timeout, **identity)


def run_firn_as_user(cluster, user, *arguments, check=True):
    result = run_as_user(user, copy_executable(cluster, cluster.scratch_directory), *arguments)
    assert not check or result.returncode == 0, f"firn {arguments}: exit {result.returncode}: {result.stderr}"
    return result


def read_json_lines(cluster, *arguments, **parser_options):
    return [json.loads(line, **parser_options) for line in cluster.run_firn(*arguments, "--json").stdout.splitlines()]


def get_node_status(cluster, name):
    return next(node for node in read_cluster_status(cluster)["nodes"] if node["name"] == name)


def apply_new_class(cluster, directory, *policy_options):
    """The class has the name of `directory`."""
    cluster.run_firn("class", "set", directory.name, *policy_options, directory)
    cluster.run_firn("class", "apply", directory.name, directory)


def wait_until_evicted(cluster):
    """Returns once the back end has all volumes, and the nodes' disks have none."""

    def is_evicted():
        archive = cluster.get_status()["archive"]
        return archive["uploads_completed"] > 0 and archive["spooled_bytes"] == archive["cached_bytes"] == 0

    wait_until(is_evicted, "the upload and eviction of all volumes", 90, 0.5)


def release_to_backend(cluster, *paths):
    cluster.archive_and_release(*paths)
    wait_until_evicted(cluster)


def spawn_reader(cluster, path):
    """Unlike a thread, this process can be killed while it waits for a restore."""
    return cluster.spawn("cat", path, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def assert_reader_returns(reader, expected_content, timeout=30):
    try:
        content, error = reader.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        raise AssertionError(f"the read of {reader.args[-1]} did not end within {timeout} s") from None
    finally:
        reader.kill()
    assert reader.returncode == 0, error.decode()
    assert_same_bytes(content, expected_content)


def assert_readable(cluster, path, expected_content, timeout=30):
    assert_reader_returns(spawn_reader(cluster, path), expected_content, timeout)
