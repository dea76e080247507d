"""`firn-sbatch` with the options and events of a real site."""

import re
import shutil
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS, read_json_lines
from support.files import KIB
from support.marks import reproduces_open_bug, requires_root
from support.slurm import FakeSlurm, start_slurm
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(fast_tier_capacity="1GiB", **SINGLE_NODE_OPTIONS)]

requires_slurm = pytest.mark.skipif(
    not all(map(shutil.which, ("slurmctld", "slurmd", "sbatch"))), reason="needs slurmctld, slurmd and slurm-client"
)


@pytest.fixture
def input_directory(cluster):
    (directory := cluster.mounts[0] / "run").mkdir()
    cluster.create_released_file("run/input", 100 * KIB)
    return directory


@requires_slurm
@reproduces_open_bug("a requeue of the job that waits for the input cancels the user's job")
def test_slurm_job_survives_a_requeue_of_its_waiting_job(cluster, input_directory):
    cluster.kill(*cluster.list_processes("mover"))
    with start_slurm(cluster) as slurm:
        assert slurm.submit_job(input_directory).returncode == 0
        slurm.wait_for_state("firn-wait", "RUNNING")
        time.sleep(3)  # Its script starts.
        waiting_job = slurm.run_command("squeue", "-h", "--states=running", "--format=%i").stdout.strip()

        assert slurm.run_command("scontrol", "requeue", waiting_job).returncode == 0
        slurm.wait_for_state("firn-wait", "PENDING")

        assert slurm.get_job_states()["model"] == "PENDING"


@requires_slurm
@reproduces_open_bug("in a partition with a limit below 24 hours, the job stays on hold")
def test_slurm_job_runs_or_is_refused_in_a_partition_with_a_short_limit(cluster, input_directory):
    with start_slurm(cluster, max_time="8:00:00") as slurm:
        if slurm.submit_job(input_directory).returncode == 0:
            slurm.wait_for_state("model", "COMPLETED")


@requires_slurm
@reproduces_open_bug("the staging request outlives a job that renames the directory of its submission")
def test_request_ends_after_a_slurm_job_has_renamed_its_directory(cluster, input_directory):
    with start_slurm(cluster) as slurm:
        assert slurm.submit_job(".", f"mv {input_directory} {input_directory}.done", input_directory).returncode == 0
        slurm.wait_for_state("model", "COMPLETED")

        wait_until(lambda: not read_json_lines(cluster, "stage", "list", cluster.mounts[0]), "the end of the request")


@reproduces_open_bug("firn-sbatch drops the cluster's name, and releases the job's id on the default cluster")
def test_slurm_job_is_released_on_its_own_cluster(cluster, input_directory, tmp_path):
    slurm = FakeSlurm(cluster, tmp_path)
    if slurm.submit_job(input_directory, options=["--clusters=cluster"]).returncode != 0:
        assert not (tmp_path / "calls").exists(), "a refusal must leave no held job"
        return
    assert slurm.start_job(3).wait(60) == 0

    calls = [call for call in slurm.list_calls() if "afterany" in call or call.startswith("scontrol")]
    assert [bool(re.search(r"(--clusters[= ]|-M ?)cluster", call)) for call in calls] == [True, True], calls


@reproduces_open_bug("firn-sbatch stages nothing for a directory of symbolic links, and starts the job")
def test_slurm_job_does_not_start_on_links_to_released_input(cluster, input_directory, tmp_path):
    (links := cluster.mounts[0] / "links").mkdir()
    (links / "input").symlink_to("../run/input")
    slurm = FakeSlurm(cluster, tmp_path)
    if slurm.submit_job(links).returncode == 0:
        slurm.start_job(3).wait(60)

    has_started = any(call.startswith("scontrol") for call in slurm.list_calls())
    assert not (has_started and cluster.get_state(input_directory / "input")["released"])
