"""Operators' commands must refuse mistakes, and report what they have done."""

import shutil
import time

import pytest

from support.archive_nodes import run_node_command
from support.commands import SINGLE_NODE_OPTIONS, assert_readable, read_json_lines
from support.files import KIB, create_directories, write_file
from support.marks import reproduces_open_bug
from support.metrics import find_free_address
from support.recovery import run_operator_command
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)


@reproduces_open_bug("the drain of the last mover is accepted, after which no restore ends")
def test_drain_of_the_last_mover_is_refused(cluster):
    content = cluster.create_released_file("file", 100 * KIB)
    for mover in cluster.list_processes("mover"):
        run_node_command(cluster, "drain", mover.name, "--wait", check=False)
    time.sleep(3)  # The movers learn their state.

    assert_readable(cluster, cluster.mounts[0] / "file", content)


@reproduces_open_bug("`node add` with an outdated firn.toml replaces the address of a running node")
def test_node_add_refuses_the_name_of_a_running_node(cluster):
    outdated_config = shutil.copy(cluster.directory / "firn.toml", cluster.directory / "outdated.toml")
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data")

    options = ("--role", "data", "--address", find_free_address(), "--config", outdated_config)
    assert cluster.run_firn("node", "add", "data-1", *options, check=False).returncode != 0


@reproduces_open_bug("`node safe-to-stop` never accepts a failure domain with two archive nodes")
def test_domain_with_two_archive_nodes_is_safe_to_stop(cluster):
    def is_safe_to_stop():
        return run_node_command(cluster, "safe-to-stop", "archive-2", "archive-3", check=False).returncode == 0

    for domain in ("rack-1", "rack-1", "rack-2", "rack-2"):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive", "--domain", domain)
    for name in ("archive-0", "archive-1"):
        cluster.expected_down.add(name)
        run_node_command(cluster, "drain", name, "--wait")
        run_node_command(cluster, "remove", name)
    cluster.create_released_file("file", 100 * KIB)

    run_operator_command(cluster, "maintenance", "start", "--domain", "rack-1", "--for", "1h")

    wait_until(is_safe_to_stop, "exit status 0 from safe-to-stop", 30, 1)


@reproduces_open_bug("`upgrade finalize` of the previous release raises the level, and reports a temporary failure")
def test_finalize_of_the_previous_release_reports_its_effect(cluster):
    def get_feature_level():
        return read_json_lines(cluster, "upgrade", "status", cluster.mounts[0])[0]["feature_level"]

    old_level = get_feature_level()
    cluster.executable_name = "firn-next"
    for process in cluster.list_processes():
        cluster.restart(process)

    cluster.executable_name = "firn"
    result = run_operator_command(cluster, "upgrade", "finalize", check=False)
    cluster.executable_name = "firn-next"

    assert (result.returncode == 0) == (get_feature_level() > old_level), result.stderr


@pytest.mark.cluster_options(meta_nodes=3, shards=8)
@reproduces_open_bug("after a key replacement, the first release on each idle connection fails")
def test_release_succeeds_after_a_key_replacement(cluster):
    directories = create_directories(cluster.mounts[0], 12)
    first_paths, second_paths = ([directory / name for directory in directories] for name in ("first", "second"))
    for path in (*first_paths, *second_paths):
        write_file(path, 100 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
    cluster.run_firn("hsm", "release", *first_paths)  # Connects the shards to the archive nodes.

    for option in ("--add-authority", "--renew", "--remove-old-authorities"):
        run_operator_command(cluster, "certificates", option)
        time.sleep(4)  # Each process reloads the files.
    time.sleep(6)

    cluster.run_firn("hsm", "release", *second_paths)
