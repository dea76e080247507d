"""Commands and remounts that must respect or change the options of a mount."""

import errno
import subprocess

import pytest

from support.commands import SINGLE_NODE_OPTIONS, read_json_lines
from support.errors import get_errno
from support.files import KIB
from support.marks import reproduces_open_bug, requires_root
from support.mount_helper import run_mount_helper

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)]


@reproduces_open_bug("a remount accepts and ignores the options of `firn mount`")
def test_remount_applies_or_refuses_a_firn_option(cluster, tmp_path):
    cluster.create_released_file("file", 100 * KIB)
    with run_mount_helper(cluster, tmp_path, "rw") as result:
        assert result.returncode == 0, result.stderr
        remount = subprocess.run([*result.args[:-1], f"remount,{result.args[-1]},no_restore_on_read"])
        assert remount.returncode != 0 or get_errno((result.args[2] / "file").read_bytes) == errno.ENOMEDIUM


@reproduces_open_bug("`firn directory split` changes a directory through a read-only mount")
def test_split_is_refused_on_a_read_only_mount(cluster):
    writable_mount, read_only_mount = cluster.mounts
    (writable_mount / "run").mkdir()
    options = ("--internal-only", "--no-canonicalize", "-o", "remount,bind,ro,nosuid,nodev")
    subprocess.run(["mount", *options, "firn", read_only_mount], check=True)

    cluster.run_firn("directory", "split", read_only_mount / "run", check=False)

    assert read_json_lines(cluster, "directory", "info", writable_mount / "run")[0]["partitions"] == 1
