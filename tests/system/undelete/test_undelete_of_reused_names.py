"""An archived file can be undeleted, however often its name has been reused."""

import pytest

from support.files import KIB, assert_same_bytes, write_file
from support.marks import reproduces_open_bug
from support.waiting import map_in_parallel

pytestmark = pytest.mark.cluster_options(purge_delay="7d")


def replace_archived_file(cluster, path, count):
    """Returns the FID and the content of the first generation."""

    def replace_file(index):
        path.with_suffix(f".{index}").write_bytes(b"x")
        path.with_suffix(f".{index}").rename(path)

    content = write_file(path, 100 * KIB)
    fid = hex(path.stat().st_ino)
    cluster.run_firn("hsm", "archive", "--wait", path)
    map_in_parallel(replace_file, range(count), 8)
    return fid, content


@reproduces_open_bug("after 100 replacements of a name, `undelete --list` omits the archived generation silently")
def test_undelete_lists_an_archived_generation_behind_many_others(cluster):
    fid, _ = replace_archived_file(cluster, cluster.mounts[0] / "state", 120)

    result = cluster.run_firn("undelete", "--list", cluster.mounts[0] / "state", check=False)

    assert fid in result.stdout.split() or result.stderr, "the list is incomplete, without a message"


@pytest.mark.load
@reproduces_open_bug("after 10,000 replacements of a name, `undelete --fid` does not find the archived generation")
def test_undelete_finds_an_archived_generation_behind_many_others(cluster):
    path = cluster.mounts[0] / "state"
    fid, content = replace_archived_file(cluster, path, 10_120)
    path.rename(path.with_name("newest"))

    cluster.run_firn("undelete", "--fid", fid, path)

    assert_same_bytes(path.read_bytes(), content)
