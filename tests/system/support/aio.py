"""Linux AIO, for which neither Python nor libc has functions."""

import ctypes
import platform
import struct

IOCB_CMD_PREAD = 0
IOCB_CMD_PWRITE = 1
# io_setup, io_submit, io_getevents and io_destroy.
SYSTEM_CALL_NUMBERS = {"x86_64": (206, 209, 208, 207), "aarch64": (0, 2, 4, 1)}


def call_kernel(*arguments):
    """Passes an integer by value and a ctypes object by reference."""
    values = [ctypes.c_ulong(value) if isinstance(value, int) else ctypes.byref(value) for value in arguments]
    assert ctypes.CDLL(None, use_errno=True).syscall(*values) >= 0, f"errno {ctypes.get_errno()}"


def run_requests(command, descriptor, buffers, offset, flags):
    """Submits a request for each of `buffers` in one call. Returns the bytes transferred, or negative errnos."""
    io_setup, io_submit, io_getevents, io_destroy = SYSTEM_CALL_NUMBERS[platform.machine()]
    fields = [(flags, command, descriptor, ctypes.addressof(buffer), len(buffer), offset) for buffer in buffers]
    requests = [ctypes.create_string_buffer(struct.pack("=12xIH2xIQQq16x", *values)) for values in fields]
    count = len(requests)
    context = ctypes.c_ulong()
    events = (ctypes.c_int64 * 4 * count)()
    call_kernel(io_setup, count, context)
    call_kernel(io_submit, context.value, count, (ctypes.c_void_p * count)(*map(ctypes.addressof, requests)))
    call_kernel(io_getevents, context.value, count, count, events, 0)
    call_kernel(io_destroy, context.value)
    return [event[2] for event in events]


def run_request(command, descriptor, buffer, offset, flags):
    """Returns the number of bytes transferred, or a negative errno."""
    return run_requests(command, descriptor, [buffer], offset, flags)[0]


def read_with_aio(descriptor, buffer):
    return run_request(IOCB_CMD_PREAD, descriptor, buffer, offset=0, flags=0)


def write_with_aio(descriptor, content, offset, flags=0):
    return run_request(IOCB_CMD_PWRITE, descriptor, ctypes.create_string_buffer(content, len(content)), offset, flags)
