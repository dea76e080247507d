"""Retirements, drains and `firn fsck` leave no object with less than two copies in two failure domains."""

import json

import pytest

from archive.test_import_of_site_objects import add_file, assert_reads_back, run_import
from maintenance.test_membership import CHANGE_TIMEOUT, retire_node
from support.archive_nodes import remove_catalog, run_node_command
from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.backends import list_volume_objects
from support.files import KIB, assert_same_bytes
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(meta_nodes=1, shards=1, movers=1, mounts=1)]


def add_node_in_domain(cluster, domain):
    command = ("cluster", "add", "--dir", cluster.directory, "archive", "--domain", domain)
    cluster.run_firn(*command, launcher=cluster.launcher)
    wait_until(lambda: "unused" not in run_node_command(cluster, "list").stdout, "the use of the added node")


def run_fsck(cluster):
    return cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False)


@pytest.mark.cluster_options(archive_nodes=3)
def test_undrained_node_does_not_offer_its_former_site_objects(cluster, backend):
    paths = [f"file{index}" for index in range(4)]
    run_import(cluster, [add_file(backend, path) for path in paths])
    run_node_command(cluster, "drain", "archive-0", "--wait", timeout=CHANGE_TIMEOUT)
    for path in paths:
        backend.remove_site_object(path)
    run_node_command(cluster, "undrain", "archive-0")

    retire_node(cluster, "archive-1")

    cluster.assert_fsck_passes()
    cluster.kill(cluster.get_process("archive-2"))
    for path in paths:
        assert_reads_back(cluster, path)


@pytest.mark.cluster_options(archive_nodes=1)
def test_copies_in_one_domain_are_reported_until_one_has_moved(cluster, backend):
    for _ in range(2):
        add_node_in_domain(cluster, "rack-a")
    retire_node(cluster, "archive-0")
    content = cluster.create_released_file("file", 100 * KIB)
    cluster.assert_fsck_passes()

    volume_names = [name for node in ("archive-1", "archive-2") for name in list_volume_objects(backend, node)]
    with backend.hold_downloads(*volume_names):
        add_node_in_domain(cluster, "rack-b")
        wait_until(lambda: "both copies in one failure domain" in run_fsck(cluster).stdout, "the report of fsck")
        assert json.loads(run_fsck(cluster).stdout)["missing_archive_objects"] == 1
    wait_until(lambda: run_fsck(cluster).returncode == 0, "the move of a copy", CHANGE_TIMEOUT, 0.5)

    cluster.kill(cluster.get_process("archive-1"), cluster.get_process("archive-2"))
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)


@pytest.mark.cluster_options(archive_nodes=1)
def test_node_with_a_lost_store_keeps_its_spool(cluster, backend):
    """The step of docs/operators/runbook.md#a-bad-volume."""
    node = cluster.get_process("archive-0")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"content")
    with backend.fail_all_calls():
        cluster.run_firn("hsm", "archive", "--wait", path)
        cluster.run_firn("hsm", "release", path)
        cluster.kill(node)
    for name in backend.list_objects(node.name):
        backend.remove_object(node.name, name)

    remove_catalog(node)
    cluster.start(node)

    cluster.wait_until_stored()
    assert path.read_bytes() == b"content"
