"""The policy frees data disks that are full although the tier's usage is below the high watermark."""

import pytest

from support.files import KIB, MIB, make_content, write_file
from support.marks import requires_root
from support.small_disks import fill_disk, move_to_small_disks

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, movers=1, mounts=1, archive_quiet_time="1s", archive_seek_time="50ms"),
]


@pytest.mark.cluster_options(fast_tier_capacity="100MiB")
def test_policy_frees_shared_disks_that_overwritten_bytes_have_filled(cluster):
    nodes = cluster.list_processes("data")
    move_to_small_disks(cluster, nodes, 256 * MIB)
    for node in nodes:
        fill_disk(node, 144 * MIB)  # 112 MiB above the reserve.
    for index in range(28):
        path = cluster.mounts[0] / f"file{index}"
        write_file(path, 4 * MIB)
        with path.open("r+b") as file:
            file.write(make_content(index, 7 * MIB // 4))
        cluster.run_firn("hsm", "archive", "--wait", path)


@pytest.mark.cluster_options(high_watermark=90)
def test_policy_frees_disks_whose_segments_are_a_tenth_dead(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 128 * MIB)
    for index in range(1000):
        write_file(cluster.mounts[0] / f"file{index}", 128 * KIB)
        if index % 10 == 9:
            (cluster.mounts[0] / f"file{index - 1}").unlink()
