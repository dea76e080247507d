"""A truncation on another mount comes before or after a whole `write`."""

import contextlib
import os
import time

import pytest

from support.files import KIB
from support.waiting import start_call

# The kernel splits a cached write after its first partial page.
OFFSET = 6016
STRIDE = 16 * KIB
RECORD = b"x" * 3008
TEST_DURATION = 10


@pytest.mark.parametrize("has_descriptor", [True, False])
def test_truncation_does_not_split_a_write(directories, has_descriptor):
    end_time = time.monotonic() + TEST_DURATION
    while (start_time := time.monotonic()) < end_time:
        writer_path, truncated_path = (directory / str(start_time) for directory in directories)
        with contextlib.ExitStack() as stack:
            writer = stack.enter_context(writer_path.open("w+b", buffering=0))
            target = stack.enter_context(truncated_path.open("r+b")).fileno() if has_descriptor else truncated_path
            truncation = start_call(os.truncate, target, 0)
            offsets = []
            while not truncation.done():
                offsets.append(len(offsets) * STRIDE + OFFSET)
                os.pwrite(writer.fileno(), RECORD, offsets[-1])
            truncation.result()
        content = truncated_path.read_bytes()
        for offset in offsets:
            count = content.count(b"x", offset, offset + len(RECORD))
            assert count in (0, len(RECORD)), f"the file has {count} bytes of the write at offset {offset}"
