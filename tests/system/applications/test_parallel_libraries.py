"""Parallel HDF5 and PnetCDF store the right values when their ranks use two mounts."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.marks import requires_root

pytestmark = requires_root

# Replaces ssh. Each host has its own name, and sees its own mount under one common path.
LAUNCH_AGENT = """#!/bin/sh
host=$1; shift
exec unshare --uts --mount sh -c "hostname $host; mount --bind $SCRATCH/$host $SCRATCH/shared; $*"
"""
COUNT_WRONG_VALUES = """
import sys, netCDF4, numpy
dataset = netCDF4.Dataset(sys.argv[1])
dataset.set_auto_mask(False)
print((dataset["tas"][:].ravel() != numpy.arange(1, 4 * 96 * 192 + 1)).sum())
"""
MPI_PARAMETERS = {
    "plm_rsh_no_tree_spawn": "1",
    "if_base_do_not_resolve": "1",
    "mpi_yield_when_idle": "1",
    "pml": "ob1",
    "btl": "self,tcp",
    "btl_tcp_if_include": "lo",
    "oob_tcp_if_include": "lo",
}


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    executable = tmp_path_factory.mktemp("program") / "write_parallel"
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "hdf5-openmpi"], text=True).split()
    source = Path(__file__).parents[1] / "programs" / "write_parallel.c"
    subprocess.run(["mpicc", source, "-o", executable, *flags, "-lpnetcdf"], check=True)
    return executable


@pytest.mark.parametrize("component", ["romio321", "ompio"])
@pytest.mark.parametrize("pattern", ["fill", "read_back"])
@pytest.mark.parametrize("library", ["hdf5", "pnetcdf"])
def test_job_on_two_hosts_stores_its_values(directories, tmp_path, program, library, pattern, component):
    agent = tmp_path / "launch_agent"
    agent.write_text(LAUNCH_AGENT)
    agent.chmod(0o755)
    (tmp_path / "shared").mkdir()
    for index, directory in enumerate(directories):
        (tmp_path / f"node{index}").symlink_to(directory)
    parameters = MPI_PARAMETERS | {"plm_rsh_agent": str(agent), "io": component}
    environment = os.environ | {f"OMPI_MCA_{name}": value for name, value in parameters.items()}
    command = ["mpirun", "--allow-run-as-root", "--timeout", "120", "--bind-to", "none", "--host", "node0:2,node1:2"]
    job = subprocess.run(
        [*command, program, tmp_path / "shared/tas.nc", library, pattern],
        env=environment | {"SCRATCH": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert job.returncode == 0, job.stderr[-2000:]
    assert int(subprocess.check_output([sys.executable, "-c", COUNT_WRONG_VALUES, directories[0] / "tas.nc"])) == 0
