"""sendfile and splice of released data wait for the restore, and no other call blocks behind them."""

import errno
import os
import signal
import subprocess
import sys
import time

import pytest

from support.files import MIB, append_bytes, assert_same_bytes
from support.marks import requires_root
from support.waiting import call_within

pytestmark = requires_root

CALL_TIMEOUT = 2
SIZE = 3 * MIB + 123
# Each script copies the first SIZE bytes of argv[1] to argv[2]. ctypes would show an EINTR, which Python hides.
PROLOGUE = f"""
import ctypes, os, shutil, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
libc = ctypes.CDLL(None, use_errno=True)
source, target = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
remaining_count = {SIZE}
"""
SENDFILE = """
while remaining_count:
    if (byte_count := libc.sendfile(target, source, None, remaining_count)) <= 0:
        sys.exit(ctypes.get_errno() or -1)
    remaining_count -= byte_count
"""
SPLICE = """
output, input = os.pipe()
while remaining_count:
    remaining_count -= os.splice(output, target, os.splice(source, input, remaining_count))
"""
COPY_FILE_RANGE = """
while remaining_count:
    remaining_count -= os.copy_file_range(source, target, remaining_count)
"""
SCRIPTS = {
    "sendfile": SENDFILE,
    "copy_file_range": COPY_FILE_RANGE,
    "splice": SPLICE,
    "shutil": "shutil.copyfile(sys.argv[1], sys.argv[2])",
}


def start_copy(cluster, path, script=SENDFILE):
    process = cluster.spawn(sys.executable, "-c", PROLOGUE + script, path, f"{path}.copy")
    cluster.wait_until_restoring(path)
    return process


def overwrite_prefix(path, content):
    with path.open("r+b") as file:
        file.write(content)


@pytest.mark.parametrize("resident_size", [0, 2 * MIB + 5], ids=["released", "partly_released"])
def test_copy_waits_for_the_restore(cluster, resident_size):
    first, second = cluster.mounts
    contents = {name: cluster.create_released_file(name, SIZE) for name in SCRIPTS}
    with cluster.pause_archive():
        for name, content in contents.items():
            overwrite_prefix(second / name, content[:resident_size])
        processes = [start_copy(cluster, first / name, script) for name, script in SCRIPTS.items()]
        with pytest.raises(subprocess.TimeoutExpired):
            processes[0].wait(1)
        for process in processes:
            process.send_signal(signal.SIGUSR1)
        time.sleep(0.3)
        assert [process.poll() for process in processes] == [None] * len(processes)
    assert [process.wait(30) for process in processes] == [0] * len(processes)
    for name, content in contents.items():
        assert_same_bytes((second / f"{name}.copy").read_bytes(), content, name)


def test_no_call_blocks_behind_sendfile(cluster):
    first, second = cluster.mounts
    content = cluster.create_released_file("file", SIZE + MIB)
    path = first / "file"
    calls = [
        lambda: os.truncate(path, SIZE + 100),
        lambda: os.truncate(second / "file", SIZE),
        path.stat,
        lambda: append_bytes(second / "file", b"x"),
        lambda: path.chmod(0o600),
        lambda: overwrite_prefix(path, content[:10]),
        lambda: path.rename(first / "renamed"),
        lambda: (first / "file.copy").rename(first / "output"),
        lambda: os.listdir(first),
    ]
    with cluster.pause_archive():
        process = start_copy(cluster, path)
        for call in calls:
            call_within(CALL_TIMEOUT, call)
        assert process.poll() is None
    assert process.wait(30) == 0
    assert_same_bytes((second / "output").read_bytes(), content[:SIZE])


def test_waiting_splice_does_not_lock_its_pipe(cluster):
    content = cluster.create_released_file("file", SIZE)
    output_descriptor, input_descriptor = os.pipe()
    with open(output_descriptor, "rb", buffering=0) as output, open(input_descriptor, "wb", buffering=0) as pipe:
        with cluster.pause_archive():
            command = [sys.executable, "-c", "import os, sys; os.splice(os.open(sys.argv[1], os.O_RDONLY), 1, 100)"]
            process = cluster.spawn(*command, cluster.mounts[0] / "file", stdout=pipe)
            cluster.wait_until_restoring(cluster.mounts[0] / "file")
            call_within(CALL_TIMEOUT, pipe.write, b"first")
            assert call_within(CALL_TIMEOUT, output.read, 100) == b"first"
        assert process.wait(30) == 0
        assert output.read(100) == content[:100]


def test_sendfile_ends_as_a_read_would(cluster):
    first, second = cluster.mounts
    events = {
        "unlink": (lambda _: (second / "unlink").unlink(), errno.ESTALE),
        "cancel": (lambda _: cluster.run_firn("hsm", "cancel", second / "cancel"), errno.ECANCELED),
        "kill": (subprocess.Popen.kill, -signal.SIGKILL),
        "interrupt": (lambda process: process.send_signal(signal.SIGTERM), errno.EINTR),
    }
    for name in events:
        cluster.create_released_file(name, SIZE)
    with cluster.pause_archive():
        for name, (end_wait, expected_status) in events.items():
            process = start_copy(cluster, first / name, "signal.signal(signal.SIGTERM, lambda *_: None)" + SENDFILE)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.5)
            end_wait(process)
            assert process.wait(5) == expected_status, name
