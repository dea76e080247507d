"""RWF_NOAPPEND on a descriptor with O_APPEND, at an offset that the kernel may have as the file's size."""

import errno
import os

import pytest

from support.aio import write_with_aio
from support.errors import get_errno
from support.files import append_bytes
from support.io_uring import IoUring
from support.marks import KERNEL_VERSION, requires_root

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs RWF_NOAPPEND")

RWF_NOAPPEND = 0x20


def write_with_pwritev2(descriptor, data, offset, flags):
    return os.pwritev(descriptor, [data], offset, flags)


def write_with_io_uring(descriptor, data, offset, flags):
    with IoUring() as ring:
        return ring.write(descriptor, data, offset, flags)


@pytest.mark.parametrize("write", [write_with_pwritev2, write_with_io_uring, write_with_aio])
@pytest.mark.parametrize("calls_fstat", [False, True], ids=["current_size", "former_size"])
@pytest.mark.parametrize("offset", [2, 4])
def test_write_lands_at_its_offset_after_the_append_of_another_mount(directories, write, calls_fstat, offset):
    path, other_path = (directory / "file" for directory in directories)
    with path.open("ab", buffering=0) as file:
        file.write(b"AAAA")
        append_bytes(other_path, b"BBBBCCCC")
        if calls_fstat:
            assert os.fstat(file.fileno()).st_size == 12
        assert write(file.fileno(), b"XX", offset, RWF_NOAPPEND) == 2
        assert write(file.fileno(), b"DD", offset, 0) == 2
    assert other_path.read_bytes() == {2: b"AAXXBBBBCCCCDD", 4: b"AAAAXXBBCCCCDD"}[offset]


@requires_root
@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)
def test_overwrite_by_an_untraceable_caller_fails(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    path = stopped_cluster.mounts[0] / "file"
    with path.open("ab", buffering=0) as file:
        file.write(b"AAAA")
        assert get_errno(write_with_pwritev2, file.fileno(), b"XX", 1, RWF_NOAPPEND) == errno.ESTALE
        file.write(b"BB")
    assert path.read_bytes() == b"AAAABB"
