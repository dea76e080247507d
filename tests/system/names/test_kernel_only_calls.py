"""Calls that the kernel answers, wholly or in part, without telling the mount enough."""

import errno
import fcntl
import os

import pytest

from support.errors import get_errno
from support.files import append_bytes
from support.marks import requires_root
from support.users import GROUP_MEMBER, OWNER


def test_lock_on_a_directory_excludes_only_its_own_mount(directories):
    holder, local, remote = descriptors = [os.open(directories[index], os.O_RDONLY) for index in (0, 0, 1)]
    try:
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert get_errno(fcntl.flock, local, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN
        assert get_errno(fcntl.flock, remote, fcntl.LOCK_EX | fcntl.LOCK_NB) == 0
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


def test_sendfile_sees_the_file_grow(directories, tmp_path):
    first_path, second_path = (directory / "file" for directory in directories)
    first_path.write_bytes(b"first")
    with first_path.open("rb", buffering=0) as source, (tmp_path / "copy").open("wb") as target:
        append_bytes(second_path, b"second")
        assert os.sendfile(target.fileno(), source.fileno(), 0, 100) == len(b"firstsecond")


@requires_root
@pytest.mark.cluster_options(mounts=1)
def test_supplementary_groups_count_for_an_untraceable_caller(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    path = stopped_cluster.mounts[0] / "file"
    path.touch(0o640)
    os.chown(path, OWNER.uid, OWNER.gid)
    assert GROUP_MEMBER.call(get_errno, path.read_bytes) == 0
