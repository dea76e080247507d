"""A limit refuses exactly the calls that would exceed it, and discards no accepted write."""

import errno
import mmap
import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS, run_as_user, run_firn_as_user
from support.errors import get_errno
from support.files import KIB, MIB, write_file
from support.marks import reproduces_open_bug, requires_root
from support.user_load import call_as_user, create_home
from support.users import OWNER

# One user may pin 64 MiB.
pytestmark = [requires_root, pytest.mark.cluster_options(fast_tier_capacity="256MiB")]

# Lets all shards and mounts learn the usage.
USAGE_DELAY = 2


@pytest.fixture
def home(cluster):
    return create_home(cluster.mounts[0] / "home", OWNER)


def overwrite_start(path, content):
    with path.open("r+b", buffering=0) as file:
        file.write(content)


@reproduces_open_bug("near the limit on pins, an overwrite in a file with a hole counts as growth and fails")
@pytest.mark.parametrize("is_staged", [False, True], ids=["flagged", "staged"])
def test_pinned_sparse_file_is_overwritten_near_the_pin_limit(cluster, home, is_staged):
    OWNER.call(write_file, home / "file", 63 * MIB)
    os.truncate(home / "file", 70 * MIB)
    command = ["stage", "create", "job"] if is_staged else ["hsm", "set", "--norelease"]
    run_firn_as_user(cluster, OWNER, *command, home / "file")

    assert OWNER.call(get_errno, overwrite_start, home / "file", bytes(4 * MIB)) == 0

    if is_staged:
        time.sleep(USAGE_DELAY)
        assert (
            '"ready"' in run_firn_as_user(cluster, OWNER, "stage", "status", "--json", "job", home, check=False).stdout
        )


@reproduces_open_bug("at a limit on resident bytes, stores into resident bytes beside holes give EDQUOT and are lost")
def test_mapped_overwrite_beside_holes_succeeds_at_the_resident_limit(cluster, home):
    def write_records():
        with (home / "file").open("wb") as file:
            for index in range(record_count):
                os.pwrite(file.fileno(), bytes(record_size), index * KIB)

    def store_into_records():
        with (home / "file").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[::KIB] = b"N" * record_count
            mapping.flush()

    record_count, record_size = 500, 100
    call_as_user(OWNER, write_records)
    cluster.run_firn("quota", "set", "--user", OWNER.uid, "--resident-bytes", record_count * record_size, home)

    assert call_as_user(OWNER, get_errno, store_into_records) == 0

    assert (cluster.mounts[1] / "home/file").read_bytes()[::KIB] == b"N" * record_count


@pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)
@reproduces_open_bug("an extension that exceeds a quota set after the open also discards an earlier overwrite")
def test_refused_extension_keeps_an_earlier_overwrite(cluster, home):
    size = len(OWNER.call(write_file, home / "file", 100 * KIB))
    descriptor = os.open(home / "file", os.O_RDWR)
    cluster.run_firn("quota", "set", "--user", OWNER.uid, "--bytes", size, cluster.mounts[1])

    os.pwrite(descriptor, b"overwrite", 0)
    results = [get_errno(os.pwrite, descriptor, b"more", size), get_errno(os.close, descriptor)]

    assert errno.EDQUOT in results
    assert (cluster.mounts[1] / "home/file").read_bytes()[:9] == b"overwrite"


@reproduces_open_bug("at the limit on pins, a write to a flagged file succeeds and is discarded; only close fails")
def test_append_to_a_flagged_file_at_the_pin_limit_is_stored_or_refused(cluster, home):
    run_firn_as_user(cluster, OWNER, "hsm", "set", "--norelease", home)
    OWNER.call(write_file, home / "log", 0)
    OWNER.call(write_file, home / "data", 63 * MIB)
    # The limit is rounded, so decreasing sizes fill the rest.
    for exponent in range(20, -1, -1):
        run_as_user(OWNER, "bash", "-c", f"head -c {2**exponent} /dev/zero >>{home}/data")

    results = [run_as_user(OWNER, "bash", "-c", f"echo {'x' * 100} >>{home}/log") for _ in range(10)]

    lines = (cluster.mounts[1] / "home/log").read_text().splitlines()
    assert len(lines) == sum(result.returncode == 0 for result in results)


@pytest.fixture
def full_project(cluster, home):
    write_file(home / "file", 2 * MIB)
    cluster.run_firn("quota", "set", "--project", home, "--resident-bytes", 2 * MIB, home)
    return home


@reproduces_open_bug("at a project's limit on resident bytes, a rename that replaces a larger file gives EDQUOT")
def test_smaller_file_replaces_a_larger_one_at_the_resident_limit(cluster, full_project):
    write_file(cluster.mounts[0] / "new", MIB)

    assert get_errno(os.rename, cluster.mounts[0] / "new", full_project / "file") == 0


@reproduces_open_bug("a project at its limit on resident bytes accepts further trees by rename")
def test_directory_is_not_renamed_into_a_project_at_its_resident_limit(cluster, full_project):
    (tree := cluster.mounts[0] / "tree").mkdir()
    write_file(tree / "file", 10 * MIB)
    time.sleep(USAGE_DELAY)

    assert get_errno(os.rename, tree, full_project / "tree") == errno.EDQUOT
