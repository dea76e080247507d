"""Concurrent writes to the same bytes of a file."""

import os
import threading

from support.waiting import map_in_parallel

RECORD_OFFSET = 3000
RECORD_SIZE = 3000


def test_concurrent_writes_of_one_record_leave_one_of_them(directories):
    paths = [directory / "records" for directory in directories[:2]]
    paths[0].write_bytes(bytes(4 * RECORD_SIZE))
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    barrier = threading.Barrier(2)

    def write_record(index):
        barrier.wait()
        assert os.pwrite(descriptors[index], bytes([index + 1]) * RECORD_SIZE, RECORD_OFFSET) == RECORD_SIZE

    try:
        for iteration in range(300):
            map_in_parallel(write_record, range(2))
            with paths[0].open("rb", buffering=0) as file:
                record = os.pread(file.fileno(), RECORD_SIZE, RECORD_OFFSET)
            assert len(set(record)) == 1, f"iteration {iteration}: the record has bytes of both writes"
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
