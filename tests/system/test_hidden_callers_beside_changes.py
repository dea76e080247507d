"""Callers outside the mount's PID namespace, beside changes by another mount that do not concern them."""

import os
import subprocess
import sys
import time

import pytest

from support.marks import requires_root
from support.users import GROUP_MEMBER
from support.waiting import start_call
from test_hidden_copies import FILE_SIZE, READ_MAPPING, assert_reader_gets_content, spawn_program, wait_for_faults

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

REPEAT_OPEN = """
import os, sys, time
end_time = time.monotonic() + 10
while time.monotonic() < end_time:
    os.close(os.open(sys.argv[1], os.O_RDWR))
"""


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    return stopped_cluster


@pytest.mark.parametrize("other_mode", [0o760, 0o664], ids=oct)
def test_group_member_opens_a_file_while_its_mode_changes(cluster, other_mode):
    opened_path, changed_path = (mount / "file" for mount in cluster.mounts)
    changed_path.write_bytes(b"content")
    os.chown(changed_path, 0, GROUP_MEMBER.groups[0])
    changed_path.chmod(0o660)
    identity = {"user": GROUP_MEMBER.uid, "group": GROUP_MEMBER.gid, "extra_groups": GROUP_MEMBER.groups}
    openers = [
        cluster.spawn(sys.executable, "-c", REPEAT_OPEN, opened_path, cwd="/", stderr=subprocess.PIPE, **identity)
        for _ in range(3)
    ]
    while any(opener.poll() is None for opener in openers):
        for mode in (other_mode, 0o660):
            changed_path.chmod(mode)
            time.sleep(0.05)
    assert [opener.stderr.read() for opener in openers] == [b""] * len(openers)


@pytest.mark.parametrize("size", [FILE_SIZE, FILE_SIZE // 2 + 100])
def test_page_fault_waits_beside_an_open_after_a_truncation(cluster, size):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        reader = spawn_program(cluster, READ_MAPPING.replace("len(mapping)", "100"), os.O_RDONLY)
        wait_for_faults(reader)
        if size < FILE_SIZE:
            os.truncate(cluster.mounts[1] / "file", size)
        opener = start_call(lambda: (cluster.mounts[0] / "file").open("rb").close())
        time.sleep(14)
    opener.result(timeout=60)
    assert_reader_gets_content(reader, content[:100])
