"""`firn undelete` chooses the right generation, and the right content of it."""

import pytest

pytestmark = pytest.mark.cluster_options(purge_delay="1h", mounts=1)


def test_fid_with_a_leading_zero_is_decimal(cluster):
    path = cluster.mounts[0] / "file"
    path.touch()
    fid = path.stat().st_ino
    path.unlink()
    cluster.run_firn("undelete", "--fid", f"0{fid}", path)
    assert path.exists()
