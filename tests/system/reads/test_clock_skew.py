"""The times of a file keep their order when one writer's clock is ahead of the servers' clock."""

import os
import subprocess
from pathlib import Path

CLOCK_OFFSET_NANOSECONDS = 900_000_000
CHANGES = {
    "chmod": lambda path: path.chmod(0o600),
    "link": lambda path: os.link(path, path.with_suffix(".link")),
    "setxattr": lambda path: os.setxattr(path, "user.name", b"value"),
    "touch": os.utime,
    "truncate": lambda path: os.truncate(path, 1),
}


def restart_with_clock_offset(cluster, process, offset_nanoseconds):
    library = cluster.scratch_directory / "libclock_offset.so"
    source = Path(__file__).parents[1] / "programs/clock_offset.c"
    definition = f"-DOFFSET_NANOSECONDS={offset_nanoseconds}"
    subprocess.run(["gcc", "-shared", "-fPIC", definition, source, "-o", library], check=True)
    cluster.kill(process)
    cluster.launcher = ["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    cluster.start(process)
    cluster.launcher = []


def test_no_change_lowers_the_times_of_a_write(cluster):
    restart_with_clock_offset(cluster, cluster.list_processes("mount")[0], CLOCK_OFFSET_NANOSECONDS)
    violations = []
    for name, change_file in CHANGES.items():
        (cluster.mounts[0] / name).write_bytes(b"first")
        path = cluster.mounts[1] / name
        written = path.stat()
        change_file(path)
        changed = path.stat()
        with path.open("ab") as file:
            file.write(b"second")
        appended = path.stat()
        if not written.st_ctime_ns < changed.st_ctime_ns <= appended.st_ctime_ns:
            violations.append(f"ctime after {name}")
        if not written.st_mtime_ns <= changed.st_mtime_ns < appended.st_mtime_ns:
            violations.append(f"mtime after {name}")
    assert violations == []
