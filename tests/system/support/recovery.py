"""Steps of the tests that restore backups and roll metadata disks back several times."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess

from support.waiting import wait_until

# A storage node stores the position of a shard that is at most about a second old.
POSITION_DELAY = 2.5


def run_operator_command(cluster, *arguments, check=True):
    return cluster.run_firn(*arguments, "--config", cluster.directory / "firn.toml", check=check)


def read_cluster_status(cluster):
    """Needs no mount, and also works while a shard is halted."""
    return json.loads(run_operator_command(cluster, "status", "--json", check=False).stdout)


def find_shard_leader(cluster, shard):
    """Returns None if there is none. Also finds the leader of a halted shard."""
    entries = json.loads(cluster.run_firn("cluster", "status", "--dir", cluster.directory, "--json").stdout)
    names = [entry["name"] for entry in entries["processes"] if shard in entry.get("led_shards", ())]
    return cluster.get_process(names[0]) if names else None


def save_metadata_disks(cluster, name):
    """Returns a crash-consistent copy of the directories of the running metadata nodes."""
    target = cluster.scratch_directory / name
    target.mkdir()
    servers = [server for server in cluster.list_processes("meta") if server.pid]
    with cluster.pause(*servers):
        subprocess.run(["cp", "--archive", "--sparse=always", *(s.data_dir for s in servers), target], check=True)
    return target


def swap_metadata_disks(cluster, source=None):
    """Restarts the running metadata nodes on their directories in `source`, or on empty ones."""
    servers = [server for server in cluster.list_processes("meta") if server.pid]
    cluster.kill(*servers)
    for server in servers:
        cluster.wipe(server)
        if source and (source / server.name).exists():
            shutil.copytree(source / server.name, server.data_dir, dirs_exist_ok=True)
    for server in servers:
        cluster.start(server)


def accept_metadata_disks(cluster, source):
    """Returns the report of `firn accept-history`. The mounts are started again."""
    mounts = cluster.list_processes("mount")
    cluster.kill(*mounts)
    swap_metadata_disks(cluster, source)
    report = run_operator_command(cluster, "accept-history").stdout
    for mount in mounts:
        cluster.start(mount)
    return report


def read_conflicting_files(path):
    """The sorted contents of the files that a restore has put into lost+found, because several had the name `path`."""
    assert not path.exists()
    root = next(parent for parent in path.parents if parent.is_mount())
    files = root.glob(f"lost+found/*/{path.parent.stat().st_ino}/*")
    return sorted(file.read_bytes() for file in files if path.name in (file.name, file.stem))


def pause_running_archive(cluster, path):
    """Requests an archive of `path`. For the duration of a with block, its attempt stays running."""
    cluster.run_firn("hsm", "archive", path)
    wait_until(lambda: cluster.get_status()["hsm"]["running"] == 1, "the archive attempt")
    return cluster.pause(*cluster.list_processes("mover"))


def wait_for_chunk_bytes(cluster, byte_count):
    """Waits until each data node stores `byte_count` bytes."""
    expected_count = byte_count * len(cluster.list_processes("data"))
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == expected_count, "the removal of chunks", 60)


@contextlib.contextmanager
def open_full_pipe():
    """Yields a descriptor on which every write blocks. A restore with this output never finishes a shard."""
    reader, writer = os.pipe()
    try:
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        yield writer
    finally:
        os.close(reader)
        os.close(writer)


def spawn_with_small_pipe(cluster, arguments):
    """Starts `firn`, which blocks while its output is not read. Returns the process and its lines of JSON."""
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    process = cluster.spawn(cluster.binary_directory / "firn", *arguments, stdout=writer)
    os.close(writer)

    def read_lines():
        with os.fdopen(reader, "rb", buffering=0) as pipe:
            yield from map(json.loads, pipe)

    return process, read_lines()
