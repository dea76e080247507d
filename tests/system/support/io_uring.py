"""An io_uring with two entries, through the raw system calls."""

import ctypes
import mmap
import os
import select
import struct

import pytest

SYS_IO_URING_SETUP = 425
SYS_IO_URING_ENTER = 426
OP_POLL_ADD = 6
OP_READ = 22
OP_WRITE = 23
OP_RENAMEAT = 35
OP_FTRUNCATE = 55
SQE_IO_LINK = 4
ENTER_GETEVENTS = 1
OFFSET_OF_SUBMISSION_ENTRIES = 0x10000000
# Indexes into struct io_uring_params as an array of 32-bit words.
SUBMISSION_TAIL, SUBMISSION_ARRAY, COMPLETION_HEAD, COMPLETION_ENTRIES = 11, 16, 20, 25
ENTRY_COUNT = 2
COMPLETION_COUNT = 2 * ENTRY_COUNT
SUBMISSION_FORMAT = struct.Struct("BB2xiqQII32x")
COMPLETION_FORMAT = struct.Struct("8xi4x")

syscall = ctypes.CDLL(None).syscall


class IoUring:
    def __enter__(self):
        self._parameters = (ctypes.c_uint32 * 30)()
        self._descriptor = syscall(SYS_IO_URING_SETUP, ENTRY_COUNT, self._parameters)
        if self._descriptor < 0:
            pytest.skip("io_uring is unavailable")
        self._rings = mmap.mmap(self._descriptor, mmap.PAGESIZE)
        self._entries = mmap.mmap(self._descriptor, mmap.PAGESIZE, offset=OFFSET_OF_SUBMISSION_ENTRIES)
        self._request_count = 0
        return self

    def __exit__(self, *_):
        self._entries.close()
        self._rings.close()
        os.close(self._descriptor)

    def get_device(self):
        """The device number of the ring's shared mappings."""
        return os.fstat(self._descriptor).st_dev

    def read(self, descriptor, length, offset):
        buffer = ctypes.create_string_buffer(length)
        byte_count = self._run_request(OP_READ, descriptor, buffer, offset)
        return buffer.raw[:byte_count]

    def read_into(self, descriptor, buffer, offset):
        return self._run_request(OP_READ, descriptor, buffer, offset)

    def write(self, descriptor, data, offset, flags=0):
        return self._run_request(OP_WRITE, descriptor, ctypes.create_string_buffer(data, len(data)), offset, flags)

    def move(self, source_directory, name, target_directory):
        """Moves the entry `name` between two directory descriptors."""
        buffer = ctypes.create_string_buffer(name)
        address = ctypes.addressof(buffer)
        self._queue_request(OP_RENAMEAT, 0, source_directory, address, address, target_directory, 0)
        return self._wait_for_request()

    def truncate(self, descriptor, size):
        """Needs Linux 6.9."""
        self._queue_request(OP_FTRUNCATE, 0, descriptor, size, 0, 0, 0)
        return self._wait_for_request()

    def write_after_poll(self, descriptor, data, flags):
        """Links the write to a poll of a pipe, so that the kernel issues it within a write(2) to that pipe."""
        read_end, write_end = os.pipe()
        with open(read_end, "rb"), open(write_end, "wb"):
            wait_for_result = self.write_after_poll_of(read_end, descriptor, data, flags)
            os.write(write_end, b"x")
            return wait_for_result()

    def write_after_poll_of(self, polled_descriptor, descriptor, data, flags):
        """Only submits the linked write. Returns a function that waits for its result."""
        buffer = ctypes.create_string_buffer(data, len(data))
        self._queue_request(OP_POLL_ADD, SQE_IO_LINK, polled_descriptor, 0, 0, 0, select.POLLIN)
        self._queue_request(OP_WRITE, 0, descriptor, 0, ctypes.addressof(buffer), len(buffer), flags)
        assert syscall(SYS_IO_URING_ENTER, self._descriptor, 2, 0, 0, None, None) == 2

        def wait_for_result(_buffer=buffer):
            assert syscall(SYS_IO_URING_ENTER, self._descriptor, 0, 2, ENTER_GETEVENTS, None, None) == 0
            return self._take_last_result()

        return wait_for_result

    def _run_request(self, opcode, descriptor, buffer, offset, flags=0):
        self._queue_request(opcode, 0, descriptor, offset, ctypes.addressof(buffer), len(buffer), flags)
        return self._wait_for_request()

    def _wait_for_request(self):
        assert syscall(SYS_IO_URING_ENTER, self._descriptor, 1, 1, ENTER_GETEVENTS, None, None) == 1
        return self._take_last_result()

    def _queue_request(self, *fields):
        index = self._request_count % ENTRY_COUNT
        SUBMISSION_FORMAT.pack_into(self._entries, index * SUBMISSION_FORMAT.size, *fields)
        struct.pack_into("I", self._rings, self._parameters[SUBMISSION_ARRAY] + 4 * index, index)
        self._request_count += 1
        struct.pack_into("I", self._rings, self._parameters[SUBMISSION_TAIL], self._request_count)

    def _take_last_result(self):
        completion_offset = (self._request_count - 1) % COMPLETION_COUNT * COMPLETION_FORMAT.size
        (result,) = COMPLETION_FORMAT.unpack_from(self._rings, self._parameters[COMPLETION_ENTRIES] + completion_offset)
        struct.pack_into("I", self._rings, self._parameters[COMPLETION_HEAD], self._request_count)
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result
