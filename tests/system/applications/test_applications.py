"""The programs of a climate lab give the same results on the mount as on a local disk."""

import os
import shutil
import subprocess
import sys

import pytest

from support.files import MIB, assert_same_bytes, write_file
from support.marks import requires_root

WRITE_MONTHS = """
import sys, numpy, xarray
for month in range(int(sys.argv[1])):
    values = numpy.random.default_rng(month).normal(280, 10, (4, 32, 64)).astype("f4")
    dataset = xarray.Dataset({"tas": (("time", "lat", "lon"), values)}, {"time": numpy.arange(4) + 4.0 * month})
    file_format = "NETCDF4" if month % 2 else "NETCDF3_64BIT"
    dataset.to_netcdf(f"tas_{month:03}.nc", format=file_format, unlimited_dims=["time"])
"""
CONVERT_TO_ZARR = """
import glob, xarray
datasets = [xarray.open_dataset(path) for path in sorted(glob.glob("tas_*.nc"))]
xarray.concat(datasets[:-1], "time").to_zarr("tas.zarr", encoding={"tas": {"chunks": (3, 16, 64)}})
datasets[-1].to_zarr("tas.zarr", append_dim="time")
"""
PRINT_ZARR = """
import hashlib, xarray
values = xarray.open_zarr("tas.zarr", chunks=None).tas.values
print(values.shape, values.mean(), hashlib.sha256(values.tobytes()).hexdigest())
"""
EXTEND_HDF5 = """
import hashlib, h5py, numpy
with h5py.File("data.h5", "a") as file:
    file.attrs["count"] = count = file.attrs.get("count", 0) + 1
    values = numpy.random.default_rng(count).random((300, 1000))
    file.create_dataset(f"run{count}", data=values, chunks=(50, 100), compression="gzip")
    file["run1"][count] = count
with h5py.File("data.h5", "r") as file:
    print({name: hashlib.sha256(file[name][:].tobytes()).hexdigest() for name in file})
"""
OPEN_HDF5_TWICE = """
import subprocess, sys, h5py
with h5py.File(sys.argv[1], "a"):
    command = [sys.executable, "-c", "import sys, h5py; h5py.File(sys.argv[1], 'a')", sys.argv[2]]
    print("unable to lock file" in subprocess.run(command, capture_output=True, text=True).stderr)
"""
# Rank i writes every second block of 100 integers to the path in argument i + 1.
WRITE_STRIDED = """
import sys, numpy
from mpi4py import MPI
rank = MPI.COMM_WORLD.rank
values = numpy.arange(200_000, dtype="i4").reshape(-1, 2, 100)[:, rank].copy()
file = MPI.File.Open(MPI.COMM_SELF, sys.argv[rank + 1], MPI.MODE_RDWR | MPI.MODE_CREATE)
file.Set_view(400 * rank, MPI.INT, MPI.INT.Create_vector(1000, 100, 200).Commit())
for part in numpy.array_split(values, 10):
    MPI.COMM_WORLD.Barrier()
    file.Write(part)
file.Close()
"""
CREATE_HISTORY = """
git init --quiet --initial-branch=main .
for number in $(seq 8); do
  mkdir -p src/$number; seq $((number * 2000)) > src/$number/data; echo $number >> log; ln -sf log link$number
  git add --all; git commit --quiet --message=$number
done
"""
MERGE_AND_VERIFY = """
git checkout --quiet -b topic HEAD~3; git mv src/1 moved; chmod +x log; git commit --quiet --all --message=topic
git merge --quiet --no-edit main; git gc --quiet; git fsck --strict
"""
DESCRIBE_REPOSITORY = "git status --porcelain; git log --format=%H; git clone --quiet . clone; cat clone/moved/data"
GIT_ENVIRONMENT = {
    f"GIT_{role}_{field}": value
    for role in ("AUTHOR", "COMMITTER")
    for field, value in (("NAME", "Tester"), ("EMAIL", "tester@example.org"), ("DATE", "2020-01-01T00:00:00Z"))
}
DESCRIBE_TREE = """
find . -printf '%p %y %m %U %G %T@ %l\\n' -type f -printf '%p %s %n\\n' | sort
find . ! -type l | sort | xargs getfattr --dump --match=-
find . -type f | sort | xargs sha256sum
"""


def run_program(directory, *command, **environment):
    result = subprocess.run(command, cwd=directory, env=os.environ | environment, capture_output=True, timeout=200)
    assert result.returncode == 0, result.stderr.decode(errors="replace")[-2000:]
    return result.stdout


def run_python(directory, script, *arguments):
    return run_program(directory, sys.executable, "-c", script, *arguments)


def run_shell(directory, script):
    return run_program(directory, "sh", "-ec", script, **GIT_ENVIRONMENT)


def test_ncrcat_over_released_files(shared_cluster, directories, tmp_path):
    run_python(tmp_path, WRITE_MONTHS, "100")
    names = sorted(os.listdir(tmp_path))
    shutil.copytree(tmp_path, directories[0], dirs_exist_ok=True)
    shared_cluster.archive_and_release(directories[0])
    for directory in (tmp_path, directories[1]):
        run_program(directory, "ncrcat", "--history", "-O", *names, "all.nc")
    assert_same_bytes((directories[0] / "all.nc").read_bytes(), (tmp_path / "all.nc").read_bytes())


def test_xarray_on_released_netcdf_and_zarr(shared_cluster, directories, tmp_path):
    steps = [(WRITE_MONTHS, "8"), (CONVERT_TO_ZARR,), (PRINT_ZARR,)]
    for index, step in enumerate(steps):
        expected = run_python(tmp_path, *step)
        assert run_python(directories[index % 2], *step) == expected
        shared_cluster.archive_and_release(directories[0])
    assert expected.startswith(b"(32, 32, 64)")


def test_h5py_updates_released_file_and_respects_locks(shared_cluster, directories, tmp_path):
    for index in range(3):
        assert run_python(directories[index % 2], EXTEND_HDF5) == run_python(tmp_path, EXTEND_HDF5)
        shared_cluster.archive_and_release(directories[0])
    assert run_python(tmp_path, OPEN_HDF5_TWICE, *(directory / "data.h5" for directory in directories)) == b"True\n"


@pytest.mark.parametrize("component", ["romio321", "ompio"])
def test_strided_mpi_write_from_two_mounts(directories, tmp_path, component):
    options = ["--allow-run-as-root", "--oversubscribe", "-n", "2", "--mca", "io", component]
    options += ["--mca", "btl", "self,vader", "--mca", "oob_tcp_if_include", "lo"]
    for roots in ([tmp_path, tmp_path], directories):
        run_program(tmp_path, "mpirun", *options, sys.executable, "-c", WRITE_STRIDED, *(r / "out" for r in roots))
    expected = b"".join(value.to_bytes(4, sys.byteorder) for value in range(200_000))
    for root in (tmp_path, *directories):
        assert_same_bytes((root / "out").read_bytes(), expected, str(root))


@requires_root
def test_git_on_released_repository(shared_cluster, directories, tmp_path):
    """git maps its index, objects and packs without reading them."""
    for index, script in enumerate((CREATE_HISTORY, MERGE_AND_VERIFY, DESCRIBE_REPOSITORY)):
        shared_cluster.archive_and_release(directories[0])
        assert run_shell(directories[index % 2], script) == run_shell(tmp_path, script)


@requires_root
def test_rsync_keeps_all_metadata_through_release(shared_cluster, directories, tmp_path):
    source = tmp_path / "source"
    (source / "shared").mkdir(parents=True)
    write_file(source / "shared/data", 5 * MIB + 1)
    run_shell(
        source,
        """
        setfacl -m u:60001:rwx,d:g:60002:rx shared; chmod 3775 shared; setfattr -n user.project -v cmip shared
        chown 60001:60002 shared/data; chmod 4750 shared/data; setfattr -n trusted.origin -v 0x00ff shared/data
        ln shared/data hard; ln -s shared/data soft; mkfifo shared/fifo
        truncate -s 9M sparse; echo end >> sparse; touch shared/old
        find . -exec touch --no-dereference --date='2020-01-01 00:00:00.123456789' {} +
        touch --date=1969-07-20 shared/old; chmod 444 shared/old; setfattr -n user.empty shared/old
        """,
    )
    run_program(tmp_path, "rsync", "-aXAHS", "source/", directories[0] / "tree")
    shared_cluster.archive_and_release(directories[0])
    assert run_program(tmp_path, "rsync", "-aXAH", "--itemize-changes", "source/", directories[1] / "tree") == b""
    run_program(tmp_path, "rsync", "-aXAH", f"{directories[1]}/tree/", "copy")
    for root in (directories[1] / "tree", tmp_path / "copy"):
        assert run_shell(root, DESCRIBE_TREE).splitlines() == run_shell(source, DESCRIBE_TREE).splitlines()


def test_listing_tools_start_no_restore(shared_cluster, directories):
    paths = [directories[0] / f"file{index}" for index in range(20)]
    for path in paths:
        write_file(path, MIB)
    shared_cluster.archive_and_release(directories[0])
    assert run_shell(directories[1], "ls -l | grep -c 1048576") == b"20\n"
    assert run_shell(directories[1], "du -sm .") == b"20\t.\n"
    assert run_shell(directories[1], "find . -type f -size 1M ! -empty -readable | wc -l") == b"20\n"
    shared_cluster.wait_until_idle()
    assert all(state["released"] for state in shared_cluster.list_states(*paths))
