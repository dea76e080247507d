"""`firn rm` removes only what its list names, and only what `rm` could remove for the same caller."""

import os
import subprocess

import pytest

from support.marks import requires_root
from support.users import OWNER

WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


@requires_root
def test_root_without_capabilities_cannot_remove_a_private_file(shared_cluster, directory):
    private_directory = directory / "private"
    private_directory.mkdir(mode=0o700)
    path = private_directory / "file"
    path.write_text("content")
    for owned_path in (private_directory, path):
        os.chown(owned_path, OWNER.uid, OWNER.gid)
    removal = subprocess.run([*WITHOUT_CAPABILITIES, "rm", "-rf", private_directory], capture_output=True)
    if removal.returncode == 0:
        pytest.skip("setpriv has not dropped the capabilities")

    shared_cluster.run_firn("rm", "-r", private_directory, launcher=WITHOUT_CAPABILITIES, check=False)

    assert path.exists()


def test_listed_name_with_a_carriage_return_does_not_remove_its_sibling(shared_cluster, directory):
    sibling = directory / "result.nc"
    sibling.write_text("content")
    listed_path = directory / "result.nc\r"
    listed_path.write_text("written by a script with CRLF line endings")

    shared_cluster.run_firn("rm", "--files-from", "-", input=f"{listed_path}\n", check=False)

    assert sibling.exists()
