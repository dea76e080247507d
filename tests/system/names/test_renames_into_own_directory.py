"""The kernel reports an existing target of RENAME_NOREPLACE before it checks for a loop."""

import errno
import time

import pytest

from support.errors import get_errno
from support.rename import rename_noreplace
from support.waiting import start_call

LEASE_SECONDS = 3


@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)
def test_noreplace_onto_an_entry_of_the_source_gives_eexist(cluster):
    """The pause makes the lease on the source's name expire during the lookup of the target."""
    local, remote = (mount / "source" for mount in cluster.mounts)
    server = cluster.get_process("meta-0")
    (remote / "entry").mkdir(parents=True)
    time.sleep(1.1)  # A directory that has just changed gets no lease.
    local.stat()
    time.sleep(2)  # The kernel's dentry expires before the lease.
    local.parent.stat()
    with cluster.pause(server):
        call = start_call(get_errno, rename_noreplace, local, local / "entry")
        time.sleep(LEASE_SECONDS + 0.5)
    assert call.result(30) == errno.EEXIST
