"""Data directories on small file systems that a test can fill. Needs root."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from support.files import KIB, MIB


def move_to_small_disks(cluster, nodes, size):
    """Restarts `cluster` with a tmpfs of `size` bytes for each of `nodes`. Its teardown unmounts them."""
    cluster.stop_all()
    for node in nodes:
        saved_directory = Path(node.data_dir).rename(cluster.scratch_directory / "saved")
        os.mkdir(node.data_dir)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", node.data_dir], check=True)
        shutil.copytree(saved_directory, node.data_dir, dirs_exist_ok=True)
        shutil.rmtree(saved_directory)
    cluster.start_all()


def get_available_bytes(node):
    return shutil.disk_usage(node.data_dir).free


def fill_disk(node, available_bytes=0):
    """Adds the file `other-data` to the node's disk, or extends it, until only `available_bytes` are free."""
    with open(Path(node.data_dir) / "other-data", "ab", buffering=0) as file:
        for block in (bytes(MIB), bytes(4 * KIB)):
            with contextlib.suppress(OSError):
                while get_available_bytes(node) >= available_bytes + len(block):
                    file.write(block)


def free_disk(node):
    (Path(node.data_dir) / "other-data").unlink()
