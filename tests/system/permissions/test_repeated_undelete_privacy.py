"""A restore that repeats an undelete shows the file to nobody whom its directory has kept out (guarantee S1)."""

import contextlib
import shutil
import stat

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.marks import requires_root
from support.users import OTHER_USER

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


@pytest.mark.parametrize("mode_in_backup", [0o755, 0o700], ids=oct)
def test_file_that_was_undeleted_into_a_private_directory_stays_private(cluster, mode_in_backup):
    path = cluster.mounts[0] / "directory/file"
    path.parent.mkdir(0o700)
    path.write_text("secret")
    path.chmod(0o644)
    cluster.run_firn("hsm", "archive", "--wait", path)
    shutil.rmtree(path.parent)
    path.parent.mkdir()
    path.parent.chmod(mode_in_backup)
    create_backup(cluster)
    # `firn undelete` refuses a directory that is less private than the deleted one.
    path.parent.chmod(0o700)
    cluster.run_firn("undelete", path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert path.read_text() == "secret"
    assert stat.S_IMODE(path.stat().st_mode) == (0o644 if mode_in_backup == 0o700 else 0o600)
    with contextlib.suppress(PermissionError):
        assert OTHER_USER.call(path.read_text) != "secret"
