"""Checks of stored data read the medium, not the page cache."""

import re
import subprocess
from pathlib import Path

import pytest

from support.files import KIB, write_file
from support.marks import requires_root

FILE_SIZE = 16 * KIB * KIB + 123

pytestmark = [requires_root, pytest.mark.real_disk]


def list_device_read_counts(cluster, role):
    texts = [Path(f"/proc/{process.pid}/io").read_text() for process in cluster.list_processes(role)]
    return [int(re.search(r"^read_bytes: (\d+)", text, re.MULTILINE)[1]) for text in texts]


@pytest.mark.cluster_options(mounts=1)
def test_read_back_and_content_check_read_the_device(cluster):
    file_system = subprocess.check_output(["stat", "--file-system", "--format=%T", cluster.directory], text=True)
    if file_system.strip() in ("tmpfs", "v9fs"):
        pytest.skip("the cluster's directory has no block device")
    path = cluster.mounts[0] / "file"
    write_file(path, FILE_SIZE)
    for role, arguments in (("archive", ("hsm", "archive", "--wait")), ("data", ("fsck", "--verify-content"))):
        earlier_counts = list_device_read_counts(cluster, role)
        cluster.run_firn(*arguments, path if role == "archive" else cluster.mounts[0])
        for earlier_count, count in zip(earlier_counts, list_device_read_counts(cluster, role), strict=True):
            assert count - earlier_count >= FILE_SIZE, role
