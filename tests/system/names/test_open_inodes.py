"""An open descriptor keeps working after its inode has lost its name or its permissions."""

import os
import stat
import subprocess

import pytest

from support.marks import requires_root
from support.users import OWNER

JOB_SCRIPT = """
echo namelist >input
mkfifo pipe
tee log <pipe >/dev/null &
exec >pipe
rm pipe
cat input
exec >&-
wait
"""


def test_job_logs_through_an_unlinked_fifo(directory):
    subprocess.run(["bash", "-c", JOB_SCRIPT], cwd=directory, check=True, timeout=60)
    assert (directory / "log").read_text() == "namelist\n"


@pytest.mark.parametrize("file_type", [stat.S_IFIFO, stat.S_IFSOCK], ids=["fifo", "socket"])
def test_special_file_has_a_status_after_another_mount_has_removed_it(directories, file_type):
    os.mknod(directories[1] / "special", file_type | 0o640)
    descriptor = os.open(directories[0] / "special", os.O_PATH)
    try:
        (directories[1] / "special").unlink()
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_nlink) == (file_type | 0o640, 0)
    finally:
        os.close(descriptor)
    assert not (directories[0] / "special").exists()


def list_after_chmod(path, mode):
    path.mkdir()
    (path / "file").touch()
    descriptor = os.open(path, os.O_RDONLY)
    path.chmod(mode)
    return os.listdir(descriptor)


@requires_root
@pytest.mark.parametrize("mode", [0o300, 0o000], ids=oct)
def test_open_directory_is_listed_after_it_has_become_unreadable(directory, mode):
    directory.chmod(0o777)
    assert OWNER.call(list_after_chmod, directory / "own", mode) == ["file"]
