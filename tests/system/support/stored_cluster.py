"""A stopped cluster in a tar file, with a description of its content. See docs/reference/formats.md."""

import hashlib
import json
import os
import shutil
import stat
import tarfile
from pathlib import Path

STORED_CLUSTER_DIRECTORY = Path(__file__).parents[1] / "stored_clusters"
DESCRIPTION_NAME = "expected.json"
BACKUP_NAME = "backup"
CONSUMER_NAME = "indexer"
STAGE_NAME = "run42"
ACCOUNT_FIELDS = ("kind", "id", "files", "bytes", "resident_bytes", "files_limit", "bytes_limit")
CHANGE_FIELDS = ("cursor", "type", "fid", "path", "old_path", "uid", "time")
STAGE_FIELDS = ("name", "state", "files", "resident_files", "expires")
STAT_FIELDS = ("st_ino", "st_mode", "st_nlink", "st_uid", "st_gid", "st_size", "st_mtime_ns", "st_ctime_ns")
STATE_FIELDS = ("archived", "released", "dirty", "action", "flags")


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()


def describe_inode(path):
    attributes = path.lstat()
    description = {field: getattr(attributes, field) for field in STAT_FIELDS}
    if stat.S_ISLNK(attributes.st_mode):
        return description | {"target": os.readlink(path)}
    names = [name for name in os.listxattr(path) if name.startswith(("user.", "system.posix_acl_"))]
    return description | {"xattrs": {name: os.getxattr(path, name).hex() for name in names}}


def describe_inodes(mount):
    """Returns the metadata of everything below `mount` by relative path. Starts no restore."""
    return {str(path.relative_to(mount)): describe_inode(path) for path in sorted(mount.rglob("*"))}


def describe_states(cluster, names):
    """Returns the archive state of the regular files `names`, which are relative to a mount."""
    states = cluster.list_states(*(cluster.mounts[0] / name for name in names))
    return {name: {field: state[field] for field in STATE_FIELDS} for name, state in zip(names, states, strict=True)}


def list_json_fields(cluster, fields, *arguments):
    lines = cluster.run_firn(*arguments, "--json", cluster.mounts[0]).stdout.splitlines()
    return [{field: row.get(field) for field in fields} for row in map(json.loads, lines)]


def list_accounts(cluster):
    return list_json_fields(cluster, ACCOUNT_FIELDS, "quota", "report")


def list_changes(cluster):
    """The paths are relative to the mount."""
    changes = list_json_fields(cluster, CHANGE_FIELDS, "changelog", "read", CONSUMER_NAME)
    return [
        change | {key: os.path.relpath(change[key], cluster.mounts[0]) for key in ("path", "old_path") if change[key]}
        for change in changes
    ]


def describe_class(cluster, path):
    output = cluster.run_firn("class", "show", "--json", path).stdout
    return json.loads(output.replace(str(cluster.mounts[0]), ""))


def list_stages(cluster):
    return list_json_fields(cluster, STAGE_FIELDS, "stage", "list")


def run_backup_command(cluster, verb, *options):
    config_path = cluster.directory / "firn.toml"
    cluster.run_firn("backup", verb, "--config", config_path, *options, cluster.directory / BACKUP_NAME)


def restore_stored_backup(cluster, *options):
    cluster.stop_all()
    for directory in cluster.directory.glob("data/meta-*"):
        shutil.rmtree(directory)
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    run_backup_command(cluster, "restore", *options)
    cluster.start_all()


def save_cluster(cluster, description, output_path):
    """Leaves out the certificates, their keys and all diagnostic logs."""

    def filter_member(member):
        return None if Path(member.name).name.startswith("LOG") else member

    (cluster.directory / DESCRIPTION_NAME).write_text(json.dumps(description, indent=1))
    with tarfile.open(output_path, "x:xz", preset=9) as archive:
        for name in (DESCRIPTION_NAME, "firn.toml", "data", BACKUP_NAME):
            archive.add(cluster.directory / name, name, filter=filter_member)


def load_cluster(cluster, archive_path):
    """Fills the directory of a cluster that has never run. Returns the description that `save_cluster` got."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory)
    return json.loads((cluster.directory / DESCRIPTION_NAME).read_text())
