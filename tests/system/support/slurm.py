"""Slurm for the tests of `firn-sbatch`: stand-ins for its commands, and a real cluster of one node."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

from support.waiting import wait_until

SBATCH_WRAPPER = Path(__file__).parents[3] / "deploy/firn-sbatch"
CONFIGURATION = """ClusterName=test
SlurmctldHost={host}(127.0.0.1)
AuthType=auth/none
CredType=cred/none
SlurmUser=root
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,batch_sched_delay=0
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
SlurmdParameters=config_overrides
ReturnToService=2
MailProg=/bin/true
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd.log
NodeName={host} NodeAddr=127.0.0.1 CPUs=4
PartitionName=compute Nodes=ALL Default=YES MaxTime={max_time}
"""
# Slurm resolves names with AI_ADDRCONFIG, which ignores 127.0.0.1.
NAMESPACE_SCRIPT = """ip link set lo up && ip address add 127.0.0.2/8 dev lo && mount --bind "$0" /etc/hosts &&
    echo ready && exec sleep infinity"""


class FakeSlurm:
    """Stand-ins for Slurm's commands that record their calls. Job N has its script in the file N."""

    SCRIPT = """#!/bin/bash
        cd "${0%/*}"
        echo "${0##*/} $*" >>calls
        if [[ $0 == */sbatch ]]; then job=$(grep -c ^sbatch calls) && cat >"$job" && echo "$job;cluster"; fi"""

    def __init__(self, cluster, directory):
        self.directory = directory
        self.environment = os.environ | {"PATH": f"{directory}:{cluster.binary_directory}:{os.environ['PATH']}"}
        for name in ("sbatch", "scontrol", "scancel"):
            (directory / name).write_text(self.SCRIPT)
            (directory / name).chmod(0o755)

    def submit_job(self, *inputs, options=()):
        command = [SBATCH_WRAPPER, *inputs, "--", *options, "--nodes=64", "model.sh"]
        return subprocess.run(command, env=self.environment, input="", capture_output=True, text=True, timeout=120)

    def start_job(self, job):
        return subprocess.Popen(["bash", self.directory / str(job)], env=self.environment)

    def list_calls(self):
        return (self.directory / "calls").read_text().splitlines()


class Slurm:
    """Runs in private network and mount namespaces. Needs root, and Debian's slurmctld, slurmd and slurm-client."""

    def __init__(self, cluster, max_time):
        self.directory = cluster.scratch_directory / "slurm"
        self.directory.mkdir()
        host = socket.gethostname().partition(".")[0]
        configuration, hosts = self.directory / "slurm.conf", self.directory / "hosts"
        configuration.write_text(CONFIGURATION.format(host=host, directory=self.directory, max_time=max_time))
        hosts.write_text(f"127.0.0.1 localhost {host}\n")
        holder = cluster.spawn(
            "unshare", "--net", "--mount", "sh", "-c", NAMESPACE_SCRIPT, hosts, stdout=subprocess.PIPE
        )
        assert holder.stdout.readline() == b"ready\n"
        self.launcher = ["nsenter", f"--target={holder.pid}", "--net", "--mount"]
        self.environment = os.environ | {
            "SLURM_CONF": str(configuration),
            "PATH": f"{cluster.binary_directory}:{os.environ['PATH']}",
        }
        for daemon in ("slurmctld", "slurmd"):
            cluster.spawn(*self.launcher, daemon, "-D", env=self.environment, stderr=subprocess.DEVNULL)
        wait_until(lambda: self.run_command("sinfo", "-h", "--format=%T").stdout == "idle\n", "an idle node", 40, 0.5)

    def run_command(self, *command, directory=None):
        command = [*self.launcher, "env", f"--chdir={directory or self.directory}", *command]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=60)

    def submit_job(self, input_path, shell_code="true", directory=None):
        """The job has the name `model`."""
        options = ("--time=10", "--job-name=model", f"--wrap={shell_code}")
        return self.run_command(SBATCH_WRAPPER, input_path, "--", *options, directory=directory)

    def get_job_states(self):
        """By the job's name, without a final id."""
        lines = self.run_command("squeue", "-h", "--states=all", "--format=%j %T").stdout.splitlines()
        return {name.rstrip("0123456789-"): state for name, state in map(str.split, lines)}

    def wait_for_state(self, name, state):
        wait_until(lambda: self.get_job_states()[name] == state, f"the state {state} of the job {name}", 40, 0.5)


@contextlib.contextmanager
def start_slurm(cluster, max_time="2-0"):
    """Yields a Slurm whose partition has the limit `max_time`, and afterwards cancels its jobs."""
    slurm = Slurm(cluster, max_time)
    try:
        yield slurm
    finally:
        slurm.run_command("scancel", "--user=root")
        wait_until(lambda: not slurm.run_command("squeue", "-h").stdout, "the end of all jobs")
