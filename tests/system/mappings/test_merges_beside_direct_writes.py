"""A writeback of scattered stores is merged with the file's content, which a direct write is changing."""

import ctypes
import mmap
import multiprocessing
import os
import time

PAGE_SIZE = mmap.PAGESIZE
FILE_SIZE = 4 * PAGE_SIZE
STRIDE = 16
MAX_WRITE_COUNT = 40
RACE_SECONDS = 10
WAIT_WRITE_AND_WAIT = 7


def store_scattered_bytes(path, page_offset, has_ended):
    libc = ctypes.CDLL(None)
    libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_long, ctypes.c_long, ctypes.c_int]
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        value = 0
        while not has_ended.value:
            value = value % 255 + 1
            mapping[page_offset : page_offset + PAGE_SIZE : STRIDE] = bytes([value]) * (PAGE_SIZE // STRIDE)
            libc.sync_file_range(file.fileno(), page_offset, PAGE_SIZE, WAIT_WRITE_AND_WAIT)


def test_merged_writeback_keeps_a_direct_write(directory):
    path = directory / "file"
    path.write_bytes(bytes(FILE_SIZE))
    has_ended = multiprocessing.RawValue("b", 0)
    processes = [
        multiprocessing.Process(target=store_scattered_bytes, args=(path, offset, has_ended), daemon=True)
        for offset in range(0, FILE_SIZE, PAGE_SIZE)
    ]
    for process in processes:
        process.start()
    try:
        with open(os.open(path, os.O_RDWR | os.O_DIRECT), "r+b", buffering=0) as file:
            end_time = time.monotonic() + RACE_SECONDS
            for value in range(1, MAX_WRITE_COUNT + 1):
                assert os.pwrite(file.fileno(), bytes([value]) * FILE_SIZE, 0) == FILE_SIZE
                os.fsync(file)
                content = os.pread(file.fileno(), FILE_SIZE, 0)
                assert {byte for offset, byte in enumerate(content) if offset % STRIDE != 0} == {value}
                if time.monotonic() > end_time:
                    break
    finally:
        has_ended.value = 1
        for process in processes:
            process.join()
