"""A link to a file whose mapping has many dirty pages, on a healthy cluster."""

import os
import subprocess
import sys
import time

from support.errors import get_errno
from support.waiting import call_within

# The first flush changes the mtime, so the kernel drops all pages at the reply to the link.
FILL_AND_LINK = """
import mmap, os, sys
size = 64 << 20
file = open(sys.argv[1], "w+b", buffering=0)
file.truncate(size)
mapping = mmap.mmap(file.fileno(), 0)
mapping[:1] = b"a"
mapping.flush()
mapping[:] = b"a" * size
print(flush=True)
os.link(sys.argv[1], sys.argv[1] + ".link")
mapping.flush()
"""


def test_link_does_not_block_its_directory(cluster):
    path = cluster.mounts[0] / "file"
    mount = cluster.get_process("mount-0")
    mapper = cluster.spawn(sys.executable, "-c", FILL_AND_LINK, path, stdout=subprocess.PIPE)
    assert mapper.stdout.readline() == b"\n"
    time.sleep(1)
    try:
        call_within(30, get_errno, os.stat, path.with_name("other"))
    except AssertionError:
        cluster.kill(mount)  # The link could take minutes more.
        raise
    assert mapper.wait(timeout=60) == 0
