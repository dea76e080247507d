"""The policy supersedes the archive copies of a changed file, which are then purged. See docs/design/restores.md."""

import pytest

from support.files import KIB, MIB
from support.waiting import wait_until


@pytest.mark.cluster_options(shards=1, archive_quiet_time="1s")
@pytest.mark.parametrize("content", [b"x", b""])
def test_copies_of_the_earlier_content_are_purged(cluster, content):
    cluster.create_released_file("file", MIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    wait_until(lambda: sum(volume["live_bytes"] for volume in cluster.list_volumes()) < 4 * KIB, "the purge", 60)
