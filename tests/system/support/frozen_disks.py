"""Data directories whose writes hang. Needs root and a loop device."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

requires_ext4 = pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="needs mkfs.ext4")


def move_to_ext4(cluster, node):
    """Restarts `node` on an ext4 image, which the cluster's teardown unmounts."""
    cluster.kill(node)
    saved_directory = Path(node.data_dir).rename(cluster.scratch_directory / f"saved-{node.name}")
    os.mkdir(node.data_dir)
    image = cluster.scratch_directory / f"image-{node.name}"
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-d", saved_directory, image, "1G"], check=True)
    subprocess.run(["mount", "-o", "loop", image, node.data_dir], check=True)
    return cluster.start(node)


@contextlib.contextmanager
def freeze_disk(node):
    """Freezes the image that `move_to_ext4` has given to `node`."""
    assert os.path.ismount(node.data_dir), "the file systems of the machine must stay untouched"
    subprocess.run(["fsfreeze", "--freeze", node.data_dir], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", node.data_dir], check=True)
