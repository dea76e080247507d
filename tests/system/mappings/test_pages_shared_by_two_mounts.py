"""Two healthy mounts store to different bytes of the same pages."""

import mmap
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor

from support.errors import get_errno
from support.marks import reproduces_open_bug

FILE_SIZE = 2 * mmap.PAGESIZE
SLOT_PAIR_SIZE = 128
RACE_SECONDS = 30


def store_counters(path, offset):
    """Returns the errno of the first msync that fails, or 0."""
    mapping = mmap.mmap(os.open(path, os.O_RDWR), FILE_SIZE)
    end_time = time.monotonic() + RACE_SECONDS
    error_number = 0
    while error_number == 0 and time.monotonic() < end_time:
        for position in random.sample(range(offset, FILE_SIZE, SLOT_PAIR_SIZE), 3):
            mapping[position : position + 8] = os.urandom(8)
        error_number = get_errno(mapping.flush)
    return error_number


@reproduces_open_bug("msync rarely gives ESTALE if two healthy mounts store to different bytes of a page")
def test_stores_to_different_bytes_of_a_page_succeed(directories):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(bytes(FILE_SIZE))
    with ProcessPoolExecutor(2) as pool:
        assert list(pool.map(store_counters, paths, [0, SLOT_PAIR_SIZE // 2])) == [0, 0]
