"""Times a backup, an incremental backup and a restore of imported files on a local cluster. Needs root.

    scripts/build firn client_load
    python3 bench/time_backup.py --files 10000000 /tmp/backup-timing

Before the incremental backup, it changes the mode of one file in each of --changed-directories directories, and
archives as many new files. Afterwards it archives as many again, which the restore must adopt.
"""

import argparse
import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY_DIRECTORY = Path(__file__).resolve().parents[1] / "build/bin"
FIRN = str(BINARY_DIRECTORY / "firn")
IMPORTER_COUNT = 8


def run_firn(*arguments: object, check: bool = True) -> str:
    command = [FIRN, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout


def time_firn(*arguments: object) -> dict[str, object]:
    """Returns the last line of the JSON output, with the duration."""
    start_time = time.monotonic()
    output = run_firn(*arguments, "--json")
    return {"seconds": round(time.monotonic() - start_time, 1), **json.loads(output.splitlines()[-1])}


def import_part(config: Path, file_count: int, part: int) -> None:
    options = f"--files {file_count} --archive archive-0 archive-1 --parts {IMPORTER_COUNT} --part {part}"
    command = [str(BINARY_DIRECTORY / "client_load"), "manifest", *options.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as manifest:
        importer = [FIRN, "import", "--config", str(config), "-"]
        subprocess.run(importer, stdin=manifest.stdout, capture_output=True, check=True)


def choose_file(root: Path) -> Path:
    path = root
    while path.is_dir():
        path = random.choice(list(path.iterdir()))
    return path


def archive_new_files(directory: Path, count: int) -> None:
    for index in range(count):
        (directory / str(index)).write_text(str(index))
    run_firn("hsm", "archive", "-r", "--wait", directory)


def measure_cluster(directory: Path, file_count: int, change_count: int, rate: str) -> None:
    cluster, backup = directory / "cluster", directory / "backup"
    config, mount = cluster / "firn.toml", cluster / "mnt/0"
    run_firn("cluster", "up", "--dir", cluster, "--mounts", 1)
    with ThreadPoolExecutor(IMPORTER_COUNT) as executor:
        list(executor.map(lambda part: import_part(config, file_count, part), range(IMPORTER_COUNT)))
    imported_root = next(mount.iterdir())
    for name in ("before", "after"):
        (mount / name).mkdir()
    create_command = ("backup", "create", "--config", config, backup)
    print("backup", time_firn(*create_command), flush=True)

    changed_files = {choose_file(imported_root) for _ in range(change_count)}
    for path in changed_files:
        path.chmod(0o400)
    archive_new_files(mount / "before", change_count)
    print("incremental", time_firn(*create_command), flush=True)
    print(f"incremental at {rate}", time_firn(*create_command, "--rate", rate), flush=True)
    print(f"backup at {rate}", time_firn(*create_command[:-1], directory / "second", "--rate", rate), flush=True)
    shutil.rmtree(directory / "second")
    archive_new_files(mount / "after", change_count)

    run_firn("cluster", "down", "--dir", cluster)
    for metadata in cluster.glob("data/meta-*"):
        shutil.rmtree(metadata)
    run_firn("cluster", "up", "--dir", cluster, check=False)
    print("restore", time_firn("backup", "restore", "--config", config, backup), flush=True)
    run_firn("cluster", "up", "--dir", cluster)
    assert json.loads(run_firn("status", "--json", mount))["files"] == file_count + 2 * change_count
    assert all(path.stat().st_mode & 0o777 == 0o400 for path in changed_files)
    assert all((mount / "after" / str(index)).read_text() == str(index) for index in range(0, change_count, 100))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="created, and removed at the end")
    parser.add_argument("--files", type=int, default=10_000_000)
    parser.add_argument("--changed-directories", type=int, default=1000)
    parser.add_argument("--high-rate", default="64GiB", help="for the runs that the rate does not limit")
    parser.add_argument("--fsck", action="store_true", help="check the restored cluster")
    options = parser.parse_args()
    directory = options.directory.resolve()
    directory.mkdir()
    try:
        measure_cluster(directory, options.files, options.changed_directories, options.high_rate)
        if options.fsck:
            print("fsck", time_firn("fsck", directory / "cluster/mnt/0"))
    finally:
        run_firn("cluster", "down", "--dir", directory / "cluster")
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
