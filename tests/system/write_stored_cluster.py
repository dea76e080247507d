"""Writes a small cluster in the current stored formats, for test_stored_formats.py. Needs root."""

import argparse
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.cluster import COLLECTION_TIMEOUT, Cluster
from support.files import KIB, MIB, make_content, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.stored_cluster import (
    CONSUMER_NAME,
    STAGE_NAME,
    compute_digest,
    describe_class,
    describe_inodes,
    describe_states,
    list_accounts,
    list_changes,
    list_stages,
    restore_stored_backup,
    run_backup_command,
    save_cluster,
)
from support.users import OWNER
from support.waiting import wait_until

FILE_SIZE = 5 * KIB
FID_SEQUENCE_BITS = 48
CHECKSUM_COLUMN = 7
COMPACTED_RECORD_COUNT = 64
SPLIT_NAME_COUNT = 8
# No timer but that of the staging request may expire between writing the cluster and a test that opens it.
LONG_DELAY = "36500d"
CLUSTER_OPTIONS = {
    "shards": 2,
    "mounts": 1,
    "data_disks": 2,
    "archive_mount_latency": "100ms",
    "archive_quiet_time": LONG_DELAY,
    "purge_delay": LONG_DELAY,
}
# A short log makes the shards flush their stores soon.
CONFIG_VALUES = {"wal_segment_size": '"64KiB"', "wal_segment_limit": 4, "max_inline_file_size": '"1KiB"'}


def create_cluster(cluster):
    """Adds a shard, because the initial cluster map is never stored."""
    cluster.start_all()
    cluster.stop_all()
    config_path = cluster.directory / "firn.toml"
    lines = [line for line in config_path.read_text().splitlines() if line.split(" ")[0] not in CONFIG_VALUES]
    config_path.write_text("\n".join([*(f"{key} = {value}" for key, value in CONFIG_VALUES.items()), *lines, ""]))
    shutil.rmtree(cluster.directory / "data")
    cluster.start_all()
    cluster.run_firn("shard", "add", "--config", config_path, 1)


def append_records(path, record_count):
    """Each record becomes a chunk."""
    with path.open("ab", buffering=0) as file:
        for _ in range(record_count):
            file.write(make_content(file.tell(), 16) * (FILE_SIZE // 16))
            os.fsync(file.fileno())
    return path.read_bytes()


def write_log_across_a_restore(cluster):
    """Returns the log's content in backup 1, whose chunks only a copy chunk then replaces, and its final content."""
    path = cluster.mounts[0] / "log"
    earlier_content = append_records(path, 4)
    run_backup_command(cluster, "create")
    cluster.restart_all(purge_delay="1s")
    restore_stored_backup(cluster)
    content = append_records(path, COMPACTED_RECORD_COUNT)
    wait_until(
        lambda: all(node["chunk_count"] == 1 for node in cluster.get_status()["nodes"] if node["role"] == "data"),
        "the compaction",
        COLLECTION_TIMEOUT,
    )
    cluster.restart_all(purge_delay=LONG_DELAY)
    return earlier_content, content


def create_remote_directory(parent):
    """Returns a new directory whose shard is not that of `parent`."""
    directory = parent / "other_shard"
    while True:
        directory.mkdir()
        if directory.stat().st_ino >> FID_SEQUENCE_BITS != parent.stat().st_ino >> FID_SEQUENCE_BITS:
            return directory
        directory.rmdir()


def overwrite_range(path, content, offset):
    """Returns the new content of a file that held `content`."""
    patch = make_content("patch", 100)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(patch)
    return content[:offset].ljust(offset, b"\0") + patch + content[offset + len(patch) :]


def write_settled_files(cluster):
    """Returns the content of each regular file by relative path."""
    mount = cluster.mounts[0]
    create_remote_directory(mount)
    released_names = ["released", "partly_released", "queued_restore", "restored", "other_shard/released"]
    names = [*released_names, "resident", "archived", "dirty", "sparse", "other_shard/resident", os.fsdecode(b"\xff\n")]
    contents = {name: write_file(mount / name, FILE_SIZE, seed=os.fsencode(name)) for name in names}
    contents["empty"] = write_file(mount / "empty", 0)
    # Several checksum blocks in a segment of its own, and compressible.
    contents["large"] = make_content("large", 1021) * 1100
    (mount / "large").write_bytes(contents["large"])
    contents["sparse"] = overwrite_range(mount / "sparse", contents["sparse"], 5 * MIB)

    cluster.archive_and_release(*(mount / name for name in released_names))
    cluster.run_firn("hsm", "archive", "--wait", mount / "archived", mount / "dirty")
    cluster.run_firn("hsm", "restore", "--wait", mount / "restored")
    for name in ("partly_released", "dirty"):
        contents[name] = overwrite_range(mount / name, contents[name], KIB)
    cluster.create_released_file("awaits_purge", FILE_SIZE)
    (mount / "awaits_purge").unlink()

    cluster.run_firn("hsm", "set", "--norelease", mount / "archived")
    os.setxattr(mount / "resident", "user.experiment", b"historical\0\xff")
    subprocess.run(["setfacl", "-m", f"u:{OWNER.uid}:rwx,d:u:{OWNER.uid}:r", mount / "other_shard"], check=True)
    os.chown(mount / "released", OWNER.uid, OWNER.gid)
    os.link(mount / "resident", mount / "other_shard/hard_link")
    (mount / "symlink").symlink_to("other_shard/released")
    return contents | {"other_shard/hard_link": contents["resident"]}


def write_inline_files(cluster):
    """Returns the content of files that have or had extents in their shard."""
    mount = cluster.mounts[0]
    names = ["inline", "inline_overwritten", "inline_and_chunk", "inline_released", "inline_partly_released"]
    contents = {name: write_file(mount / name, KIB) for name in names}
    cluster.archive_and_release(mount / "inline_released", mount / "inline_partly_released")
    for name, offset in {"inline_overwritten": 100, "inline_partly_released": 100, "inline_and_chunk": KIB}.items():
        contents[name] = overwrite_range(mount / name, contents[name], offset)
    assert sum(shard["inline_bytes"] for shard in cluster.get_status()["shards"]) == 3 * KIB + 100
    return contents


def import_files(cluster):
    contents = {name: make_content(name, FILE_SIZE) for name in ("imported", "imported_without_checksum")}
    rows = write_volumes(cluster, {"deleted_import": b"content"} | contents)
    rows[-1][CHECKSUM_COLUMN] = "-"
    run_import(cluster, format_manifest(rows))
    (cluster.mounts[0] / "deleted_import").unlink()
    return contents


def write_accounted_files(cluster):
    """Returns the content of a released sparse file, in a project with limits."""
    mount = cluster.mounts[0]
    (mount / "project").mkdir()
    cluster.run_firn("quota", "set", "--project", mount / "project", "--files", 100, mount)
    cluster.run_firn("quota", "set", "--user", OWNER.uid, "--bytes", "1GiB", "--resident-bytes", "512MiB", mount)
    path = mount / "project/sparse"
    content = overwrite_range(path, write_file(path, FILE_SIZE), 5 * MIB)
    cluster.archive_and_release(path)
    return {"project/sparse": content}


def delete_tree(cluster):
    """Returns the digests of its files."""
    mount = cluster.mounts[0]
    (mount / "deleted/nested").mkdir(parents=True)
    names = ["deleted/file", "deleted/nested/file"]
    digests = {name: compute_digest(cluster.create_released_file(name, FILE_SIZE)) for name in names}
    shutil.rmtree(mount / "deleted")
    return digests


def write_changed_stubs(cluster):
    """Returns the content of an undeleted and of a truncated stub."""
    mount = cluster.mounts[0]
    contents = {name: cluster.create_released_file(name, FILE_SIZE) for name in ("undeleted", "truncated")}
    (mount / "undeleted").unlink()
    cluster.run_firn("undelete", mount / "undeleted")
    os.truncate(mount / "truncated", KIB)
    return contents | {"truncated": contents["truncated"][:KIB]}


def write_split_directory(cluster):
    """Returns the content of its files, of which the first is older than the split. The change log has the others."""
    mount = cluster.mounts[0]
    names = [f"split/{index}" for index in range(SPLIT_NAME_COUNT)]
    (mount / "split").mkdir()
    contents = {names[0]: write_file(mount / names[0], FILE_SIZE)}
    cluster.run_firn("directory", "split", mount / "split")
    cluster.run_firn("changelog", "register", CONSUMER_NAME, mount)
    for name in names[1:]:
        contents[name] = write_file(mount / "split/temporary", FILE_SIZE, seed=name)
        (mount / "split/temporary").rename(mount / name)
    cluster.archive_and_release(mount / names[-1])
    cluster.run_firn("class", "set", "scratch", "--delete-unused-after", LONG_DELAY, mount)
    cluster.run_firn("class", "apply", "scratch", mount / "split")
    cluster.run_firn("stage", "create", STAGE_NAME, "--wait", "--for", "30d", *(mount / name for name in names[:2]))
    return contents


def retire_volume(cluster):
    """The metadata keeps the earlier location of each moved copy."""
    volume = next(volume for volume in cluster.list_volumes() if volume["copies"] and volume["state"] != "imported")
    cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], volume["volume"])


def flush_stores(cluster):
    """Moves the records into RocksDB's files. Until then a start would rebuild them from the logs."""
    data_directory = cluster.directory / "data"
    filler = cluster.mounts[0] / "filler"
    stores = list(data_directory.glob("meta-*/shard-*"))
    earlier_tables = set(data_directory.rglob("*.sst"))

    def extend_log():
        os.setxattr(filler, "user.filler", bytes(32 * KIB))
        return all(set(store.glob("*.sst")) - earlier_tables for store in stores)

    # A data node syncs its index before it removes a segment.
    filler.write_bytes(bytes(MIB))
    wait_until(extend_log, "a flush of every shard", interval=0.01)
    filler.unlink()
    wait_until(
        lambda: all(path.stat().st_size > 0 for path in map(find_latest_log, data_directory.glob("data-*/index"))),
        "a sync of every chunk index",
        COLLECTION_TIMEOUT,
    )


def find_latest_log(store):
    return max(store.glob("*.log"))


def write_queued_files(cluster):
    """Returns the content of the new files. The movers stay down, so the requests stay queued."""
    mount = cluster.mounts[0]
    cluster.kill(*cluster.list_processes("mover"))
    content = write_file(mount / "queued_archive", FILE_SIZE)
    inline_content = write_file(mount / "inline_queued_archive", KIB)
    cluster.run_firn("hsm", "archive", mount / "queued_archive", mount / "inline_queued_archive")
    cluster.run_firn("hsm", "restore", mount / "queued_restore")
    return {"queued_archive": content, "inline_queued_archive": inline_content}


def write_cluster(cluster, output_path):
    """The final crash leaves the latest changes only in the logs, so a start must recover them."""
    create_cluster(cluster)
    earlier_log, log = write_log_across_a_restore(cluster)
    contents = write_settled_files(cluster) | write_inline_files(cluster) | import_files(cluster)
    contents |= write_accounted_files(cluster) | write_changed_stubs(cluster) | {"log": log}
    deleted_digests = delete_tree(cluster)
    contents |= write_split_directory(cluster)
    retire_volume(cluster)
    flush_stores(cluster)
    cluster.assert_fsck_passes()
    contents |= write_queued_files(cluster)
    description = {
        "inodes": describe_inodes(cluster.mounts[0]),
        "states": describe_states(cluster, list(contents)),
        "digests": {name: compute_digest(content) for name, content in contents.items()},
        "pending_purges": cluster.get_status()["hsm"]["pending_purges"],
        "deleted_digests": deleted_digests,
        "first_backup_digests": {"log": compute_digest(earlier_log)},
        "accounts": list_accounts(cluster),
        "changes": list_changes(cluster),
        "class": describe_class(cluster, cluster.mounts[0] / "split"),
        "stages": list_stages(cluster),
    }
    run_backup_command(cluster, "create")
    cluster.kill_all()
    save_cluster(cluster, description, output_path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("output_path", type=Path, help="a new .tar.xz file in tests/system/stored_clusters")
    arguments = parser.parse_args()
    scratch_directory = Path(tempfile.mkdtemp(prefix="firn-test-")).resolve()
    cluster = Cluster(arguments.build_directory.resolve() / "bin", scratch_directory, CLUSTER_OPTIONS)
    try:
        write_cluster(cluster, arguments.output_path)
    finally:
        problems = cluster.destroy()
        shutil.rmtree(scratch_directory)
    assert not problems, problems


if __name__ == "__main__":
    main()
