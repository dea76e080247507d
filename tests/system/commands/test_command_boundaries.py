"""A file that is a mount point, and a project's file that has a name outside of it."""

import errno
import os

from support.errors import get_errno
from support.files import KIB, MIB, create_directories, write_file
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = requires_root


def test_restore_accepts_a_file_with_a_read_only_bind_mount(shared_cluster, directory):
    path = directory / "input"
    write_file(path, KIB)
    shared_cluster.archive_and_release(path)
    launcher = ["unshare", "--mount", "sh", "-c", f'mount --bind -o ro {path} {path} && exec "$@"', "sh"]
    shared_cluster.run_firn("hsm", "restore", "--wait", path, launcher=launcher)
    assert not shared_cluster.get_state(path)["released"]


def test_rename_of_an_outside_link_does_not_lift_the_project_limit(shared_cluster, directory):
    project, outside = create_directories(directory, 2)
    set_quota = ("quota", "set", "--project", project, "--bytes", "1MiB", directory)
    shared_cluster.run_firn(*set_quota)
    data, snapshot = create_directories(project, 2)
    write_file(data / "file", KIB)
    os.link(data / "file", snapshot / "0")
    snapshot = snapshot.rename(outside / "snapshot")
    shared_cluster.run_firn(*set_quota)

    def is_growth_refused():
        error = get_errno(os.truncate, data / "file", 100 * MIB)
        os.truncate(data / "file", KIB)
        return error == errno.EDQUOT

    wait_until(is_growth_refused, "the file to join its project")
    for index in range(10):
        (snapshot / str(index)).rename(snapshot / str(index + 1))
        assert is_growth_refused()
