"""An io_uring with one entry, through the raw system calls."""

import ctypes
import mmap
import os
import struct

import pytest

SYS_IO_URING_SETUP = 425
SYS_IO_URING_ENTER = 426
OP_READ = 22
OP_WRITE = 23
ENTER_GETEVENTS = 1
OFFSET_OF_SUBMISSION_ENTRIES = 0x10000000
# Indexes into struct io_uring_params as an array of 32-bit words.
SUBMISSION_TAIL, COMPLETION_HEAD, COMPLETION_ENTRIES = 11, 20, 25
COMPLETION_COUNT = 2
COMPLETION_FORMAT = struct.Struct("8xi4x")

syscall = ctypes.CDLL(None).syscall


class IoUring:
    def __enter__(self):
        self._parameters = (ctypes.c_uint32 * 30)()
        self._descriptor = syscall(SYS_IO_URING_SETUP, 1, self._parameters)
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

    def read(self, descriptor, length, offset):
        buffer = ctypes.create_string_buffer(length)
        byte_count = self._run_request(OP_READ, descriptor, buffer, offset)
        return buffer.raw[:byte_count]

    def write(self, descriptor, data, offset, flags=0):
        return self._run_request(OP_WRITE, descriptor, ctypes.create_string_buffer(data, len(data)), offset, flags)

    def _run_request(self, opcode, descriptor, buffer, offset, flags=0):
        fields = (opcode, descriptor, offset, ctypes.addressof(buffer), len(buffer), flags)
        struct.pack_into("B3xiqQII", self._entries, 0, *fields)
        completion_offset = self._request_count % COMPLETION_COUNT * COMPLETION_FORMAT.size
        self._request_count += 1
        struct.pack_into("I", self._rings, self._parameters[SUBMISSION_TAIL], self._request_count)
        assert syscall(SYS_IO_URING_ENTER, self._descriptor, 1, 1, ENTER_GETEVENTS, None, None) == 1
        (result,) = COMPLETION_FORMAT.unpack_from(self._rings, self._parameters[COMPLETION_ENTRIES] + completion_offset)
        struct.pack_into("I", self._rings, self._parameters[COMPLETION_HEAD], self._request_count)
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result
