"""A paused or slow mount delays only the calls that depend on its cache, and only for its session lease."""

import itertools
import time

import pytest

from support import partition
from support.marks import requires_root
from support.waiting import call_within, start_call, wait_until

LEASE_SECONDS = 8
SESSION_LEASE_SECONDS = 3


def list_slow_clients(cluster):
    return cluster.get_status(mount_index=1)["slow_clients"]


@pytest.mark.cluster_options(
    lease_duration=f"{LEASE_SECONDS}s", session_lease_duration=f"{SESSION_LEASE_SECONDS}s", mounts=3
)
def test_paused_mount_delays_only_calls_on_its_name_and_only_for_its_session_lease(cluster):
    paused, remover, other = (mount / "directory" for mount in cluster.mounts)
    remover.mkdir()
    for name in ("cached", "unrelated"):
        (remover / name).touch()
    (paused / "cached").stat()
    (remover / "revokes the lease on the times of the directory").touch()
    with cluster.pause(cluster.get_process("mount-0")):
        start_time = time.monotonic()
        removal = start_call((remover / "cached").unlink)
        wait_until(lambda: cluster.get_status(mount_index=2)["files"] == 2, "the commit", interval=0.01)
        (other / "unrelated").stat()
        (other / "new").touch()
        assert not removal.done()
        removal.result(timeout=LEASE_SECONDS)
        assert time.monotonic() - start_time < SESSION_LEASE_SECONDS + 2
    assert not (paused / "cached").exists()


@pytest.mark.cluster_options(lease_duration=f"{LEASE_SECONDS}s")
def test_paused_subscriber_delays_creates_once_and_then_finds_their_names(cluster):
    subscriber, other = (mount / "directory" for mount in cluster.mounts)
    subscriber.mkdir()
    for index in range(20):
        ((subscriber, other)[index % 2] / f"before{index}").touch()
    names = [f"during{index}" for index in range(20)]
    with cluster.pause(cluster.get_process("mount-0")):
        call_within(LEASE_SECONDS / 2, lambda: [(other / name).touch() for name in names])
    assert all((subscriber / name).exists() for name in names)


@requires_root
@pytest.mark.parametrize("fault", [{"delay": 0.5}, {"loss_rate": 0.3}], ids=["late", "lossy"])
def test_slow_mount_is_named_and_gets_no_leases_until_it_recovers(stopped_cluster, fault):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    slow_path, path = (mount / "file" for mount in cluster.mounts[:2])
    path.touch()
    modes = itertools.cycle([0o600, 0o644])

    def count_revocations():
        """Changes the file after the slow mount has read it. Returns the number of revocations sent to that mount."""
        call_within(30, slow_path.stat)
        count = cluster.get_status(mount_index=1)["locks"]["revocations_sent"]
        mode = next(modes)
        path.chmod(mode)
        count = cluster.get_status(mount_index=1)["locks"]["revocations_sent"] - count
        assert call_within(30, slow_path.stat).st_mode & 0o777 == mode
        return count - 1  # The lookup before the chmod always takes a lease.

    revocation_counts = []

    def revoke_and_list_slow_clients():
        """A mount that becomes slow between two calls gets no further lease, so the last count can be 0."""
        revocation_counts.append(count_revocations())
        return list_slow_clients(cluster)

    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), **fault):
        (name,) = wait_until(revoke_and_list_slow_clients, "a slow client", timeout=60)
        assert any(revocation_counts)
        assert name.endswith(f":{cluster.mounts[0]}")
        assert name in cluster.run_firn("status", cluster.mounts[1]).stdout
        count_revocations()  # Of the last lease that it was granted.
        assert count_revocations() == 0
    wait_until(count_revocations, "a lease after the recovery")
    assert not list_slow_clients(cluster)


@requires_root
def test_slow_mount_opens_a_file_that_keeps_being_replaced(stopped_cluster):
    """The kernel repeats an open only once, and here that repeat's lookups take over a second."""
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    slow, other = (mount / "directory" for mount in cluster.mounts)
    other.mkdir()
    (other / "target").touch()
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.3):
        reader = start_call(lambda: [(slow / "target").read_bytes() for _ in range(2)])
        while not reader.done():
            (other / "new").touch()
            (other / "new").rename(other / "target")
            time.sleep(0.45)
        reader.result()
