"""Mounts through deploy/mount.firn."""

import contextlib
import shutil
import subprocess
from pathlib import Path

MOUNT_HELPER = Path(__file__).parents[3] / "deploy/mount.firn"


@contextlib.contextmanager
def run_mount_helper(cluster, directory, options):
    """Yields the helper's result. Like the package, puts it next to the executable."""
    helper = shutil.copy(MOUNT_HELPER, directory)
    (directory / "firn").symlink_to(cluster.binary_directory / "firn")
    (directory / "mount point").mkdir()
    options = f"config={cluster.directory / 'firn.toml'},log_file={directory / 'log'},{options}"
    try:
        command = [helper, "firn", directory / "mount point", "-o", options]
        yield subprocess.run(command, capture_output=True, text=True, timeout=60)
    finally:
        subprocess.run(["umount", "--lazy", directory / "mount point"], capture_output=True)
