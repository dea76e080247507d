"""A command that exits with 0 has made or ended its pins."""

import pytest

from support.files import MIB, write_file

pytestmark = pytest.mark.cluster_options(fast_tier_capacity="100MiB")


def test_pin_of_an_empty_file_covers_its_later_content(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, 0)
    cluster.run_firn("hsm", "restore", "--pin", "1d", path)
    write_file(path, MIB)
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == MIB


def test_release_during_a_restore_ends_the_pins(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, MIB)
    with cluster.pause_archive():
        cluster.run_firn("hsm", "restore", "--pin", "1d", path)
        cluster.run_firn("hsm", "release", path)
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 0


def test_pin_counts_the_overwritten_bytes_of_a_released_file_once(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 4 * MIB)
    with cluster.pause_archive():
        with path.open("r+b") as file:
            file.write(b"x" * 3 * MIB)
        cluster.run_firn("hsm", "restore", "--pin", "1d", path)
        assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 4 * MIB
