"""The missing copy of an adopted file is rebuilt in another failure domain."""

import pytest

from maintenance.test_membership import add_node, retire_node
from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.timeout(300)]


@pytest.mark.cluster_options(shards=1, mounts=1, movers=1, archive_nodes=1, archive_mount_latency="10ms")
def test_adopted_file_gets_its_second_copy_in_another_domain(cluster):
    for domain in ("first", "first", "second"):
        add_node(cluster, "archive", "--domain", domain)
    retire_node(cluster, "archive-0")
    create_backup(cluster)
    cluster.create_released_file("file", 100 * KIB)
    node = cluster.get_process("archive-3")
    cluster.kill(node)
    cluster.wipe(node)
    destroy_metadata(cluster)

    restore_backup(cluster)

    wait_until(lambda: cluster.get_status()["archive"]["copy_count"] == 2, "the second copy", 90)
    assert next(entry for entry in cluster.get_status()["nodes"] if entry["name"] == node.name)["copy_count"] == 1
