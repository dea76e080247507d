"""`firn undelete -r` of a directory that still exists."""

import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.files import KIB, write_file
from support.marks import reproduces_open_bug


@pytest.mark.cluster_options(purge_delay="1h", **SINGLE_NODE_OPTIONS)
@reproduces_open_bug("in a directory that still exists, `undelete -r` ignores --max-pause")
def test_max_pause_applies_in_a_directory_that_still_exists(cluster):
    (directory := cluster.mounts[0] / "run").mkdir()
    for name in ("obsolete", "result"):
        write_file(directory / name, 100 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", directory)
    (directory / "obsolete").unlink()
    time.sleep(8)
    (directory / "result").unlink()

    result = cluster.run_firn("undelete", "-r", "--max-pause", "2s", directory, check=False)

    assert result.returncode == 2 or os.listdir(directory) == ["result"]
