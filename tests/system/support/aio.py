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


def run_request(command, descriptor, buffer, offset, flags):
    """Returns the number of bytes transferred, or a negative errno."""
    io_setup, io_submit, io_getevents, io_destroy = SYSTEM_CALL_NUMBERS[platform.machine()]
    fields = (flags, command, descriptor, ctypes.addressof(buffer), len(buffer), offset)
    request = ctypes.create_string_buffer(struct.pack("=12xIH2xIQQq16x", *fields))
    context = ctypes.c_ulong()
    event = (ctypes.c_int64 * 4)()
    call_kernel(io_setup, 1, context)
    call_kernel(io_submit, context.value, 1, ctypes.pointer(request))
    call_kernel(io_getevents, context.value, 1, 1, event, 0)
    call_kernel(io_destroy, context.value)
    return event[2]


def read_with_aio(descriptor, buffer):
    return run_request(IOCB_CMD_PREAD, descriptor, buffer, offset=0, flags=0)


def write_with_aio(descriptor, content, offset, flags=0):
    return run_request(IOCB_CMD_PWRITE, descriptor, ctypes.create_string_buffer(content, len(content)), offset, flags)
