"""A `chmod` between a store into a shared mapping and its writeback."""

import mmap
import os
import stat

import pytest

from support.marks import requires_root
from support.users import OWNER

MODE = 0o6755


def store_and_set_mode(path, has_msync):
    with path.open("w+b") as file:
        file.truncate(mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = 1
            if has_msync:
                mapping.flush()
            os.fchmod(file.fileno(), MODE)


@requires_root
@pytest.mark.parametrize("has_msync", [pytest.param(True, id="synced"), pytest.param(False, id="dirty")])
def test_mode_survives_the_writeback_of_an_earlier_store(directory, has_msync):
    directory.chmod(0o777)
    OWNER.call(store_and_set_mode, directory / "file", has_msync)
    assert stat.S_IMODE((directory / "file").stat().st_mode) == MODE
