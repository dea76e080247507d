"""The release policy while a back end is slow or down."""

import pytest

from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.commands import SINGLE_NODE_OPTIONS, wait_until_evicted
from support.errors import get_errno
from support.files import KIB, MIB, create_tree, write_file
from support.marks import reproduces_open_bug
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(fast_tier_capacity="100MiB", **SINGLE_NODE_OPTIONS)


def assert_files_fit(directory, count, size):
    """Repeats each failed write, which leaves the policy time for its releases."""
    for path in (directory / f"new-{index}" for index in range(count)):
        wait_until(lambda path=path: get_errno(write_file, path, size) == 0, f"space for {path.name}", 45, 1)


@reproduces_open_bug("during one back end's outage the policy only repeats the oldest files", is_slow=True)
def test_spooled_files_are_released_during_a_backend_outage(cluster, backend):
    create_tree(cluster.mounts[:1], "old", 1000, 64 * KIB, files_per_directory=1000)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "old")
    wait_until_evicted(cluster)

    backend.set_hook('[ "$FIRN_ARCHIVE_NODE" != archive-0 ] || exit 1')

    (directory := cluster.mounts[0] / "new").mkdir()
    assert_files_fit(directory, 25, 4 * MIB)


@pytest.mark.cluster_options(archive_volume_size="8MiB")
@reproduces_open_bug("if a back end's stat takes 7 s, no stored file is released", is_slow=True)
def test_files_are_released_if_the_backend_stat_is_slow(cluster, backend):
    for path in create_tree(cluster.mounts[:1], "old", 8, 10 * MIB):
        cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / path)
    wait_until_evicted(cluster)

    backend.set_hook('case "$1 $2" in stat*.volume) sleep 7 ;; esac')

    assert_files_fit(cluster.mounts[0], 1, 40 * MIB)
