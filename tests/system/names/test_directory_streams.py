"""telldir and seekdir while the directory changes."""

import ctypes
import os

import pytest

from support.waiting import map_in_parallel

pytestmark = pytest.mark.xdist_group("directory_streams")

LIBC = ctypes.CDLL(None)
LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
LIBC.telldir.restype = ctypes.c_long
NAME_OFFSET = 19  # Of d_name in struct dirent.


def read_name(stream):
    address = LIBC.readdir(stream)
    return ctypes.string_at(address + NAME_OFFSET).decode() if address else None


def test_seekdir_skips_and_repeats_nothing_after_changes(directories):
    map_in_parallel(os.mknod, [directories[0] / f"file{index:04}" for index in range(1500)])
    stream = ctypes.c_void_p(LIBC.opendir(bytes(directories[0])))
    try:
        offsets, names = [0], []
        while name := read_name(stream):
            names.append(name)
            offsets.append(LIBC.telldir(stream))
        assert len(names) == 1502
        # All of the first page, and the entries on both sides of some offsets.
        removed_names = {*names[2:300], names[699], names[700], *names[1490:]}
        map_in_parallel(os.unlink, [directories[1] / name for name in removed_names])
        added_names = {f"file0500-{index}" for index in range(1100)}
        map_in_parallel(os.mknod, [directories[1] / name for name in added_names])
        for index in (700, 1, 1400, 100, 258, 1495, 701, 1502):
            LIBC.seekdir(stream, ctypes.c_long(offsets[index]))
            listed_names = [name for name in iter(lambda: read_name(stream), None) if name not in added_names]
            assert listed_names == [name for name in names[index:] if name not in removed_names]
    finally:
        LIBC.closedir(stream)
