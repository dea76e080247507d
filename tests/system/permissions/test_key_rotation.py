"""All keys of a running cluster are replaced without a restart."""

import itertools
import json
import os
import shutil
import threading

import pytest

from support.waiting import start_call, wait_until


def test_rotation_refuses_the_old_keys_and_fails_no_call(cluster):
    config = ("--config", cluster.directory / "firn.toml")
    certificates = cluster.directory / "certificates"
    old_certificates = shutil.copytree(certificates, cluster.scratch_directory / "old-certificates")
    process_ids = [process.pid for process in cluster.list_processes()]
    is_rotated = threading.Event()

    def write_and_read_files():
        for index in itertools.count():
            (cluster.mounts[0] / str(index)).write_text(str(index))
            assert (cluster.mounts[1] / str(index)).read_text() == str(index)
            if is_rotated.wait(0.05):
                return

    def run_step(option, expected_reload_count):
        cluster.run_firn("certificates", *config, option)

        def has_reloaded():
            return all(log.count("reloaded ") >= expected_reload_count for log in cluster.read_logs().values())

        wait_until(has_reloaded, f"every process loads the files of {option}")

    def run_status_with_old_key():
        shutil.copy(certificates / "ca.crt", old_certificates)
        with (old_certificates / "ca.crt").open("a") as authorities:
            authorities.write(old_authority)
        return cluster.run_firn("status", *config, "--certificates", old_certificates, check=False)

    old_authority = (certificates / "ca.crt").read_text()
    load = start_call(write_and_read_files)
    try:
        run_step("--add-authority", 1)
        premature = cluster.run_firn("certificates", *config, "--remove-old-authorities", check=False)
        assert (premature.returncode, "is from an old authority" in premature.stderr) == (1, True)
        run_step("--renew", 2)
        assert run_status_with_old_key().returncode == 0
        run_step("--remove-old-authorities", 3)
        refused = run_status_with_old_key()
        assert (refused.returncode, "unknown ca" in refused.stdout) == (os.EX_TEMPFAIL, True)
    finally:
        is_rotated.set()
    load.result(timeout=60)
    assert [process.pid for process in cluster.list_processes()] == process_ids
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(shards=2, mounts=0)
def test_node_that_missed_its_new_pair_refuses_the_old_keys(cluster):
    config = ("--config", cluster.directory / "firn.toml")
    installed = cluster.directory / "certificates"
    stolen, issued = (shutil.copytree(installed, cluster.scratch_directory / name) for name in ("stolen", "issued"))

    def list_answering_nodes():
        output = cluster.run_firn("status", *config, "--json", "--certificates", stolen, check=False).stdout
        return [node["name"] for node in json.loads(output)["nodes"] if node["reachable"]]

    assert "data-2" in list_answering_nodes()
    cluster.run_firn("certificates", *config, "--certificates", issued, "--add-authority")
    shutil.copy(issued / "ca.crt", stolen)
    for option in ("--renew", "--remove-old-authorities"):
        cluster.run_firn("certificates", *config, "--certificates", issued, option)
    shutil.copytree(issued, installed, ignore=shutil.ignore_patterns("data-2.*"), dirs_exist_ok=True)
    wait_until(lambda: not list_answering_nodes(), "no node answers the old key")


@pytest.mark.cluster_options(shards=2, mounts=0)
def test_refused_connections_are_logged_to_standard_error(cluster):
    config = ("--config", cluster.directory / "firn.toml")
    cluster.run_firn("certificates", *config, "--valid-for", "5s", "--renew", "data-2")

    def run_status():
        result = cluster.run_firn("status", *config, "--json", check=False)
        return result if "[warning]" in result.stdout + result.stderr else None

    assert "data-2" in json.loads(wait_until(run_status, "a refused connection").stdout)["unreachable_nodes"]
    for arguments in (("node", "list"), ("backup", "create", cluster.scratch_directory / "backup")):
        lines = cluster.run_firn(*arguments, *config, "--json", check=False).stdout.splitlines()
        assert [json.loads(line) for line in lines]


def test_rotation_without_a_new_authority_fails(cluster):
    command = ("certificates", "--config", cluster.directory / "firn.toml")
    cluster.run_firn(*command, "--renew")
    result = cluster.run_firn(*command, "--remove-old-authorities", check=False)
    assert (result.returncode, "no key was revoked" in result.stderr) == (1, True)
