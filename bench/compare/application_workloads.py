"""Ordinary programs, each at two sizes. The figures are seconds, and each result is checked on another mount."""

import argparse
import concurrent.futures
import filecmp
import json
import random
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from posix_workloads import CACHE_EXPIRY_SECONDS, Figures
from systems import System, Workspace, check_equal, run_command, time_command

COPY_THREAD_COUNT = 32
HEADER_COUNT = 30
# Debian's interpreter, for python3-xarray and python3-netcdf4.
PYTHON = "/usr/bin/python3"
PACKAGE_DIRECTORY = Path("/usr/lib/python3/dist-packages")

IMPORT_SCRIPT = """
import json, sys
sys.path.insert(0, sys.argv[1])
module = __import__(sys.argv[2])
paths = [str(getattr(loaded, "__file__", "")) for loaded in list(sys.modules.values())]
print(json.dumps(sorted(path[len(sys.argv[1]) + 1 :] for path in paths if path.startswith(sys.argv[1]))))
"""

# Each record has 8 variables of 32 KiB.
DATASET_SCRIPT = """
import sys, netCDF4, numpy
record_count = int(sys.argv[2]) * 4
with netCDF4.Dataset(sys.argv[1], "w") as dataset:
    for name, length in (("time", None), ("lat", 64), ("lon", 128)):
        dataset.createDimension(name, length)
    for index in range(8):
        variable = dataset.createVariable(f"field{index}", "f4", ("time", "lat", "lon"))
        variable[:] = numpy.random.random((record_count, 64, 128))
"""

MAKEFILE = """\
program: $(patsubst %.c,%.o,$(wildcard source/*.c))
\t$(CC) -o $@ $^
%.o: %.c
\t$(CC) -MMD -Isource -Igenerated -Iinclude -c -o $@ $<
"""


def list_files(root: Path) -> list[Path]:
    return sorted(path.relative_to(root) for path in root.rglob("*") if path.is_file())


def copy_files(source: Path, paths: list[Path], target: Path) -> None:
    """Copies in parallel, with modification times, and returns once the peers' attribute caches have expired."""
    for directory in sorted({path.parent for path in paths}):
        (target / directory).mkdir(parents=True, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(COPY_THREAD_COUNT) as executor:
        shuffled = random.sample(paths, len(paths))
        list(executor.map(shutil.copy2, [source / path for path in shuffled], [target / path for path in shuffled]))
    time.sleep(CACHE_EXPIRY_SECONDS)


def time_clone(workspace: Workspace, scratch: Path, file_count: int) -> float:
    """File sizes are log-normal with a median of 3 KiB, as in source trees; a directory has 12 files."""
    for index in range(file_count):
        path = scratch / f"group{index // 120}" / f"module{index // 12}" / f"file{index}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(random.randbytes(round(random.lognormvariate(7.3, 1.2))).hex())
    paths = list_files(scratch)
    git = ["git", "-C", scratch, "-c", "user.name=compare", "-c", "user.email=compare@localhost"]
    for arguments in (["init"], ["add", "."], ["commit", "-m", "Add files"], ["gc"]):
        run_command(*git, *arguments)
    seconds, _ = time_command("git", "clone", scratch.as_uri(), workspace.get_path(0))
    _, mismatches, errors = filecmp.cmpfiles(scratch, workspace.get_path(1), paths, shallow=False)
    check_equal("the files that differ after the clone", mismatches + errors, [])
    return seconds


def time_import(workspace: Workspace, _: Path, module: str) -> float:
    """Imports `module` on a mount that has not read its packages."""
    command = [PYTHON, "-S", "-B", "-c", IMPORT_SCRIPT]
    expected_output = run_command(*command, PACKAGE_DIRECTORY, module)
    packages = {Path(path).parts[0] for path in json.loads(expected_output)}
    paths = [Path(package) for package in packages if package.endswith((".py", ".so"))]
    for package in packages:
        for directory in (PACKAGE_DIRECTORY / package, *PACKAGE_DIRECTORY.glob(f"{package}-*-info")):
            paths += [directory.name / path for path in list_files(directory) if "tests" not in path.parts]
    copy_files(PACKAGE_DIRECTORY, paths, workspace.get_path(0))
    seconds, output = time_command(*command, workspace.get_path(1), module)
    check_equal("the imported modules", output, expected_output)
    return seconds


def time_build(workspace: Workspace, scratch: Path, source_count: int) -> float:
    """Each source includes all headers, which are in the last of three include directories."""
    values = [random.randrange(1000) for _ in range(HEADER_COUNT)]
    files = {f"include/value{index}.h": f"#define VALUE{index} {value}\n" for index, value in enumerate(values)}
    includes = "#include <stdio.h>\n" + "".join(f"#include <value{index}.h>\n" for index in range(HEADER_COUNT))
    for index in range(source_count):
        files[f"source/part{index}.c"] = f"{includes}int get{index}(void) {{ return VALUE{index % HEADER_COUNT}; }}\n"
    terms = "".join(f"int get{index}(void); sum += get{index}();\n" for index in range(source_count))
    files["source/main.c"] = f'{includes}int main(void) {{ int sum = 0; {terms} printf("%d", sum); }}\n'
    files |= {"Makefile": MAKEFILE, "generated/empty.h": ""}
    for name, content in files.items():
        (scratch / name).parent.mkdir(exist_ok=True)
        (scratch / name).write_text(content)
    copy_files(scratch, list_files(scratch), workspace.get_path(0))
    seconds, _ = time_command("make", "-j8", "-C", workspace.get_path(1), "CC=/usr/bin/gcc")
    expected_sum = sum(values[index % HEADER_COUNT] for index in range(source_count))
    check_equal("the program's output", run_command(workspace.get_path(2) / "program"), str(expected_sum))
    return seconds


def time_conversion(workspace: Workspace, scratch: Path, size_mib: int) -> float:
    """Converts a netCDF-4 file to the classic format. The input and the output are on the mount."""
    run_command(PYTHON, "-c", DATASET_SCRIPT, scratch / "input.nc", size_mib)
    command = ["ncks", "-3", "--history"]
    run_command(*command, scratch / "input.nc", scratch / "output.nc")
    copy_files(scratch, [Path("input.nc")], workspace.get_path(0))
    seconds, _ = time_command(*command, workspace.get_path(1) / "input.nc", workspace.get_path(1) / "output.nc")
    run_command("cmp", scratch / "output.nc", workspace.get_path(2) / "output.nc")
    return seconds


# The function that times each application, and its two sizes.
APPLICATIONS: dict[str, tuple[Callable[[Workspace, Path, Any], float], tuple[object, object]]] = {
    "clone": (time_clone, (150, 1500)),
    "import": (time_import, ("numpy", "xarray")),
    "make": (time_build, (30, 300)),
    "ncks": (time_conversion, (8, 80)),
}


def measure_applications(system: System, options: argparse.Namespace) -> Figures:
    figures: Figures = {}
    with system.open_workspace() as workspace:
        for name in options.applications:
            time_application, sizes = APPLICATIONS[name]
            for size in sizes:
                with tempfile.TemporaryDirectory() as scratch:
                    directory = workspace.create_subdirectory(f"{name}-{size}")
                    figures[f"{name} {size} s"] = time_application(directory, Path(scratch), size)
    return figures
