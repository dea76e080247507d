"""The flags of rename, which Python does not expose."""

import ctypes

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_NOREPLACE = 1


def rename_noreplace(source, target):
    if LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_NOREPLACE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")
