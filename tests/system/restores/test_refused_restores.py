"""Mounts with restore_on_read off."""

import contextlib
import errno
import os
import signal
import subprocess
import sys

import pytest

from support.errors import raises_errno
from support.files import KIB, MIB, append_bytes, assert_same_bytes, write_file
from support.waiting import call_within

NO_RESTORES = pytest.mark.cluster_options(no_restore_on_read=True)
MAP_SCRIPT = (
    "import mmap, sys; file = open(sys.argv[1]); mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[0]"
)


def assert_nothing_started(cluster, path):
    state = cluster.get_state(path)
    assert (state["released"], state["action"]) == (True, "none")
    status = cluster.get_status()
    assert (status["hsm"]["restores_completed"], status["archive"]["bytes_read"]) == (0, 0)


@NO_RESTORES
def test_every_way_of_reading_fails_at_once(cluster):
    content = cluster.create_released_file("released", MIB)
    path = cluster.mounts[1] / "released"
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(path.open("rb", buffering=0)).fileno()
        local = stack.enter_context((cluster.scratch_directory / "copy").open("wb")).fileno()
        remote = stack.enter_context((cluster.mounts[1] / "copy").open("wb")).fileno()
        pipe = os.pipe()
        for descriptor in pipe:
            stack.callback(os.close, descriptor)
        with cluster.pause_archive():
            for function, *arguments in [
                (os.read, source, KIB),
                (os.pread, source, KIB, MIB - 1),
                (os.sendfile, local, source, 0, MIB),
                (os.splice, source, pipe[1], KIB),
                (os.copy_file_range, source, remote, MIB),
            ]:
                with raises_errno(errno.ENOMEDIUM):
                    call_within(10, function, *arguments)
            assert subprocess.run([sys.executable, "-c", MAP_SCRIPT, path], timeout=10).returncode == -signal.SIGBUS
            for command in (["cat", path], ["cp", path, cluster.scratch_directory], ["grep", "x", path]):
                result = subprocess.run(command, capture_output=True, env={**os.environ, "LC_ALL": "C"}, timeout=10)
                assert result.returncode != 0
                assert b"No medium found" in result.stderr, command
        assert_nothing_started(cluster, path)

        cluster.run_firn("hsm", "restore", "--wait", path)
        assert_same_bytes(os.pread(source, 2 * MIB, 0), content)


@NO_RESTORES
def test_resident_part_of_a_released_file_is_readable(cluster):
    cluster.create_released_file("released", MIB)
    path = cluster.mounts[0] / "released"
    append_bytes(path, b"tail")
    with path.open("rb", buffering=0) as file:
        assert os.pread(file.fileno(), KIB, MIB) == b"tail"
        with raises_errno(errno.ENOMEDIUM):
            file.read()
    assert_nothing_started(cluster, path)


@NO_RESTORES
@pytest.mark.cluster_options(restore_on_open=True)
def test_restore_on_open_fails_the_open(cluster):
    cluster.create_released_file("released", MIB)
    with raises_errno(errno.ENOMEDIUM):
        (cluster.mounts[0] / "released").open("rb")
    assert_nothing_started(cluster, cluster.mounts[0] / "released")
    content = write_file(cluster.mounts[0] / "resident", MIB)
    assert_same_bytes((cluster.mounts[1] / "resident").read_bytes(), content)
