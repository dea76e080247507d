"""Buffered writes beside a slow link, a shard that is down, and the end of the mount."""

from support import partition
from support.files import MIB, assert_same_bytes, write_file
from support.marks import requires_root

pytestmark = requires_root


def test_large_file_is_committed_over_a_slow_link(stopped_cluster):
    cluster = stopped_cluster
    partition.create_network_namespace(cluster)
    cluster.start_all()
    partition.restart_isolatable(cluster, cluster.get_process("mount-0"))
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=100e6):
        content = write_file(cluster.mounts[0] / "file", 60 * MIB)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)
