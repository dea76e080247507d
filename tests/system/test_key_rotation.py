"""All keys of a running cluster are replaced without a restart."""

import itertools
import os
import shutil
import threading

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
