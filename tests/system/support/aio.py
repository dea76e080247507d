"""Linux AIO, for which neither Python nor libc has functions."""

import ctypes
import platform
import struct

IOCB_CMD_PWRITE = 1
# io_setup, io_submit, io_getevents and io_destroy.
SYSTEM_CALL_NUMBERS = {"x86_64": (206, 209, 208, 207), "aarch64": (0, 2, 4, 1)}


def call_kernel(*arguments):
    """Passes an integer by value and a ctypes object by reference."""
    values = [ctypes.c_ulong(value) if isinstance(value, int) else ctypes.byref(value) for value in arguments]
    assert ctypes.CDLL(None, use_errno=True).syscall(*values) >= 0, f"errno {ctypes.get_errno()}"


def write_with_aio(descriptor, content, offset, flags=0):
    """Returns the number of bytes written, or a negative errno."""
    io_setup, io_submit, io_getevents, io_destroy = SYSTEM_CALL_NUMBERS[platform.machine()]
    buffer = ctypes.create_string_buffer(content)
    fields = (flags, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(content), offset)
    request = ctypes.create_string_buffer(struct.pack("=12xIH2xIQQq16x", *fields))
    context = ctypes.c_ulong()
    event = (ctypes.c_int64 * 4)()
    call_kernel(io_setup, 1, context)
    call_kernel(io_submit, context.value, 1, ctypes.pointer(request))
    call_kernel(io_getevents, context.value, 1, 1, event, 0)
    call_kernel(io_destroy, context.value)
    return event[2]
