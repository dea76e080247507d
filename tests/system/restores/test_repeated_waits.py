"""Calls that the mount interrupts and repeats while they wait for a restore."""

import mmap
import os
import signal
import subprocess
import sys

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.files import KIB, assert_same_bytes
from support.marks import reproduces_open_bug, requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)]

PROGRAM_WITH_TIMER = """
import mmap, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
path = sys.argv[1]
"""
READ_STATEMENTS = {
    "read": "os.read(os.open(path, os.O_RDWR), 100)",
    "sendfile": "os.sendfile(os.open(os.devnull, os.O_WRONLY), os.open(path, os.O_RDONLY), 0, 100)",
    "mapping": "mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]",
}


@pytest.mark.cluster_options(restore_timeout="3s")
@reproduces_open_bug("each handled signal restarts restore_timeout, so a read waits without limit")
def test_restore_timeout_holds_beside_a_periodic_signal(cluster):
    def list_waiting_methods():
        return [method for method, reader in readers.items() if reader.poll() is None]

    cluster.create_released_file("file", 100 * KIB)
    with cluster.pause(*cluster.list_processes("mover")):
        readers = {
            method: cluster.spawn(
                sys.executable, "-c", PROGRAM_WITH_TIMER + statement, cluster.mounts[0] / "file", stderr=subprocess.PIPE
            )
            for method, statement in READ_STATEMENTS.items()
        }
        wait_until(lambda: not list_waiting_methods(), "the timeout of all readers", 15)
    for reader in readers.values():
        assert reader.returncode == -signal.SIGBUS or b"TimeoutError" in reader.stderr.read()


@reproduces_open_bug("a writev that reaches into a mapping of a released file is short, so an append is split")
def test_append_from_a_released_mapping_is_whole(cluster):
    content = cluster.create_released_file("input", 20 * KIB)
    with (
        open(cluster.mounts[0] / "input", "rb") as source,
        open(cluster.mounts[0] / "log", "ab", buffering=0) as log,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as mapping,
    ):
        assert os.writev(log.fileno(), [b"header", mapping]) == len(b"header" + content)
    assert_same_bytes((cluster.mounts[1] / "log").read_bytes(), b"header" + content)
