"""Keeps the clusters of parallel pytest workers from disturbing each other. See journal/test-run.md."""

import ctypes
import os
import subprocess
import tempfile
from pathlib import Path

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
# Passes the tmpfs of the pytest controller to its workers.
TMPFS_VARIABLE = "FIRN_TEST_TMPFS"
# The largest test stores about 2 GiB, and a data node on a nearly full file system releases files.
MIN_TMPFS_SIZE = 8 * 2**30


def unshare_namespace(flag):
    """Returns whether this thread, and the threads and processes that it starts, now have a new namespace."""
    return ctypes.CDLL(None).unshare(flag) == 0


def unshare_mounts():
    """A test's container copies all mounts of its namespace, which would keep another test's FUSE connection alive."""
    if not unshare_namespace(CLONE_NEWNS):
        return False
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    return True


def isolate_worker():
    """Without root, only the session is private."""
    # With autogroup scheduling, a session gets one share of the CPU, and each server is a session of its own.
    os.setsid()
    unshare_mounts()
    # The ports of a stopped cluster stay free, and no process reaches another test's server.
    if unshare_namespace(CLONE_NEWNET):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_starvation_core():
    """The core for a test's busy loops and the process that they starve. Each worker has another, if cores suffice."""
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return cores[worker_index % len(cores)]


def mount_tmpfs(config):
    """Mounts one tmpfs of half the memory for this pytest run, unless that is too small or needs root."""
    os.environ.pop(TMPFS_VARIABLE, None)
    size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2
    if size < MIN_TMPFS_SIZE or not unshare_mounts():
        return
    directory = tempfile.mkdtemp(prefix="firn-")
    config.add_cleanup(lambda: os.rmdir(directory))
    subprocess.run(["mount", "--types", "tmpfs", "--options", f"size={size},mode=755", "tests", directory], check=True)
    config.add_cleanup(lambda: subprocess.run(["umount", "--lazy", directory], check=True))
    os.environ[TMPFS_VARIABLE] = directory


def create_scratch_directory(needs_disk):
    """Not under tmp_path: other users must reach the mounts, and pytest's own cleanup would descend into them."""
    parent = None if needs_disk else os.environ.get(TMPFS_VARIABLE)
    directory = Path(tempfile.mkdtemp(prefix="firn-test-", dir=parent)).resolve()
    directory.chmod(0o755)
    return directory
