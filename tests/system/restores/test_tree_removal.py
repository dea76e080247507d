"""A tree of released files is removed during its bulk restore."""

import errno
import os
import re
import subprocess
import threading
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, create_tree, make_content, write_file
from support.marks import parametrize_handler_threads
from support.waiting import call_within, start_call, wait_until

pytestmark = [pytest.mark.load, pytest.mark.timeout(1500)]

CALL_TIMEOUT = 2
FILE_SIZE = KIB
READER_COUNT = 200
DRIVE_COUNT = 8
# Throttles the restore so that it is still running when `rm` is well into the tree.
RESTORES_PER_SECOND = 1500


def probe_until(stop_event, mount, paths, resident_content):
    """Makes timed namespace calls inside and outside the tree and reads a resident file. Returns the round count."""
    round_count = 0
    while not stop_event.wait(0.05):
        path = mount / paths[round_count * 7919 % len(paths)]
        assert call_within(CALL_TIMEOUT, get_errno, os.stat, path) in (0, errno.ENOENT)
        assert call_within(CALL_TIMEOUT, get_errno, os.listdir, path.parent) in (0, errno.ENOENT)
        call_within(CALL_TIMEOUT, (mount / "probe").touch)
        call_within(CALL_TIMEOUT, os.rename, mount / "probe", mount / "renamed")
        call_within(CALL_TIMEOUT, os.unlink, mount / "renamed")
        assert_same_bytes(call_within(CALL_TIMEOUT, read_without_page_cache, mount / "resident"), resident_content)
        round_count += 1
    return round_count


def read_without_page_cache(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


def remove_with_rm(cluster, tree):
    trace_path = cluster.scratch_directory / "rm.trace"
    tracer = ["strace", "-f", "--seccomp-bpf", "--syscall-times", "--trace=%file,getdents64", "-o", trace_path]
    subprocess.run([*tracer, "rm", "-rf", tree], check=True)
    assert max(map(float, re.findall(r"<([0-9.]+)>$", trace_path.read_text(), re.MULTILINE))) < CALL_TIMEOUT


def remove_with_firn(cluster, tree):
    cluster.run_firn("rm", "-r", tree, timeout=600)


@parametrize_handler_threads
@pytest.mark.parametrize("remove_tree", [remove_with_rm, remove_with_firn])
def test_tree_is_removed_during_its_bulk_restore(cluster, is_full_size, remove_tree):
    file_count = 200_000 if is_full_size else 5_000
    first, second = cluster.mounts
    start_time = time.monotonic()
    paths = create_tree(cluster.mounts, "tree", file_count, FILE_SIZE, files_per_directory=file_count // 200)
    cluster.archive_and_release(first / "tree", timeout=600)
    resident_content = write_file(first / "resident", MIB)
    cluster.restart_all(archive_bandwidth=f"{RESTORES_PER_SECOND * FILE_SIZE // DRIVE_COUNT // KIB}KiB")
    print(f"setup of {file_count} files: {time.monotonic() - start_time:.0f} s")

    stop_event = threading.Event()
    reader_paths = paths[:: file_count // READER_COUNT]
    try:
        with cluster.pause_archive():
            cluster.run_firn("hsm", "restore", "-r", first / "tree", timeout=600)
            files = [(cluster.mounts[index % 2] / path).open("rb") for index, path in enumerate(reader_paths)]
            readers = [start_call(file.read) for file in files]
            probe = start_call(probe_until, stop_event, second, paths, resident_content)
            time.sleep(1)
            assert not any(reader.done() for reader in readers)
            start_time = time.monotonic()
            removal = start_call(remove_tree, cluster, first / "tree")
            # The removal starts against blocked readers, and its remainder races the layout swaps.
            wait_until(lambda: sum(reader.done() for reader in readers) >= READER_COUNT // 10, "removals", timeout=300)
        removal.result()
        print(f"removal: {time.monotonic() - start_time:.0f} s")
    finally:
        stop_event.set()
    assert probe.result() > 0

    for path, file, reader in zip(reader_paths, files, readers, strict=True):
        if (error_number := get_errno(reader.result, CALL_TIMEOUT)) == 0:
            assert_same_bytes(reader.result(), make_content(path, FILE_SIZE))
        assert error_number in (0, errno.ESTALE)
        file.close()
    status = cluster.wait_until_idle()
    assert (status["restores_completed"] + status["restores_cancelled"], status["restores_failed"]) == (file_count, 0)
    assert os.listdir(second) == ["resident"]
    (first / "resident").unlink()
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()
