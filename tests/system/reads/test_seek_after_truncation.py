"""Seeks to the end of a file that two mounts have just truncated."""

import os
import random
import threading
import time

from support.waiting import map_in_parallel

MAX_SIZE = 5000
ROUND_SECONDS = 0.02
TEST_SECONDS = 15


def test_concurrent_seeks_succeed_after_sendfile_beside_truncations(directories):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"1" * MAX_SIZE)
    deadline = time.monotonic() + TEST_SECONDS
    errors = []
    is_finished = threading.Event()

    def check_end():
        if errors or time.monotonic() > deadline:
            is_finished.set()

    round_start = threading.Barrier(3, check_end, timeout=60)
    seek_start = threading.Barrier(3, timeout=60)

    def run_worker(role):
        with (
            (other_path if role == "remote_truncation" else path).open("r+b", buffering=0) as file,
            open(os.memfd_create("copy"), "wb") as copy,
        ):
            while round_start.wait() >= 0 and not is_finished.is_set():
                round_end = time.monotonic() + ROUND_SECONDS
                while time.monotonic() < round_end:
                    copy.seek(0)
                    if role == "copy":
                        os.sendfile(copy.fileno(), file.fileno(), random.randrange(MAX_SIZE), MAX_SIZE)
                    elif role == "remote_truncation" or random.random() < 0.5:
                        file.truncate(random.randrange(MAX_SIZE))
                    else:
                        with path.open("rb", buffering=0) as source:
                            os.sendfile(copy.fileno(), source.fileno(), 0, MAX_SIZE)
                seek_start.wait()
                try:
                    file.seek(0, os.SEEK_END)
                except OSError as error:
                    errors.append(error)

    map_in_parallel(run_worker, ["copy", "local_truncation", "remote_truncation"])
    assert not errors
