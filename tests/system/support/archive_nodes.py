"""Changes to the archive nodes of a running cluster."""

import shutil
import subprocess
from pathlib import Path

from support.disk_faults import find_stored_copies


def run_node_command(cluster, verb, *arguments, **options):
    return cluster.run_firn("node", verb, "--config", cluster.directory / "firn.toml", *arguments, **options)


def add_archive_node(cluster):
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive", launcher=cluster.launcher)


def remove_catalog(node):
    shutil.rmtree(Path(node.data_dir) / "catalog")


def locate_copy(node, content):
    """Returns the volume file, and the offsets of the header and the content, of the node's only copy of `content`."""
    ((path, offset),) = (copy for copy in find_stored_copies(node, content) if "volumes" in copy[0].parts)
    return path, path.read_bytes().rindex(b"FCPY", 0, offset), offset


def move_to_tmpfs(cluster, name, size):
    """Restarts a node on a file system of `size` bytes, which the cluster's teardown unmounts."""
    node = cluster.get_process(name)
    cluster.kill(node)
    original = Path(node.data_dir).rename(cluster.scratch_directory / f"original-{name}")
    Path(node.data_dir).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", node.data_dir], check=True)
    shutil.copytree(original, node.data_dir, dirs_exist_ok=True)
    return cluster.start(node)
