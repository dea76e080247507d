"""The outage of the root's shard does not fail reads of an open file on another shard."""

import os
import time

import pytest

from support.files import KIB, create_directories, write_file
from support.marks import requires_root
from support.users import OWNER
from support.waiting import call_within

ROOT_SHARD = 1
NEW_SIZE = 10_000
# Longer than any lease on the root.
LEASE_TIMEOUT = 4

pytestmark = [pytest.mark.cluster_options(meta_nodes=6), pytest.mark.timeout(120)]


@pytest.mark.parametrize(
    ("is_truncated", "root_owner"), [(False, None), (True, None), pytest.param(True, OWNER, marks=requires_root)]
)
def test_read_needs_only_the_shard_of_its_file(cluster, is_truncated, root_owner):
    if root_owner:
        os.chown(cluster.mounts[0], root_owner.uid, root_owner.gid)  # The kernel then reads the root's ACL too.
    voters = {
        shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in cluster.get_status()["shards"]
    }
    directory = min(
        create_directories(cluster.mounts[0], 8),
        key=lambda path: len(voters[path.stat().st_ino >> 48] & voters[ROOT_SHARD]),
    )
    names = sorted(voters[ROOT_SHARD] - voters[directory.stat().st_ino >> 48])[:2]
    victims = [cluster.get_process(name) for name in names]
    assert len(victims) == 2
    content = write_file(directory / "file", 64 * KIB)
    with (
        (directory / "file").open("rb", buffering=0) as reader,
        (cluster.mounts[1] / directory.name / "file").open("r+b", buffering=0) as writer,
    ):
        assert reader.read() == content
        cluster.kill(*victims)
        time.sleep(LEASE_TIMEOUT)
        if is_truncated:
            content = content[:NEW_SIZE]
            writer.truncate(NEW_SIZE)
        else:
            content = b"new" + content[3:]
            writer.write(b"new")
        reader.seek(0)
        assert call_within(30, reader.read) == content
