"""The commit of a paused mount's buffer after another mount has changed the file without a write."""

import contextlib
import os
import time

import pytest

SESSION_EXPIRY_SECONDS = 34


@contextlib.contextmanager
def buffer_write(cluster, pauses_mount=True):
    """Yields the other mount's path of a file with a buffered write, and closes the file afterwards."""
    path, other_path = (mount / "file" for mount in cluster.mounts)
    paused_mounts = cluster.list_processes("mount")[:1] if pauses_mount else []
    file = path.open("wb", buffering=0)
    try:
        file.write(b"old")
        with cluster.pause(*paused_mounts):
            yield other_path
    finally:
        with contextlib.suppress(OSError):
            file.close()


@pytest.mark.parametrize("pause_seconds", [0, SESSION_EXPIRY_SECONDS])
def test_late_commit_does_not_undo_a_truncation_of_an_empty_file(cluster, pause_seconds):
    with buffer_write(cluster) as path:
        time.sleep(pause_seconds)
        path.write_bytes(b"")
    assert path.read_bytes() == b""


@pytest.mark.parametrize("pauses_mount", [False, True])
def test_late_commit_keeps_a_later_mtime(cluster, pauses_mount):
    with buffer_write(cluster, pauses_mount) as path:
        os.utime(path, (5, 5))
    assert path.stat().st_mtime == 5


def test_late_commit_sets_the_mtime_after_a_later_chmod(cluster):
    with buffer_write(cluster) as path:
        path.chmod(0o600)
        committed_mtime = path.stat().st_mtime_ns
    assert path.stat().st_mtime_ns > committed_mtime
