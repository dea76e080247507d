"""A pin is refused only if it exceeds a limit."""

import pytest

from support.files import MIB, create_directories, write_file
from support.waiting import map_in_parallel

ROUND_COUNT = 10

pytestmark = pytest.mark.cluster_options(fast_tier_capacity="50MiB")


@pytest.mark.parametrize("command_count", [1, 2])
def test_commands_that_pin_the_same_files_count_them_once(cluster, command_count):
    """The files take 24 MiB, and the limit is 25 MiB."""
    (cluster.mounts[0] / "input").mkdir()
    for directory in create_directories(cluster.mounts[0] / "input", 8):
        for index in range(3):
            write_file(directory / str(index), MIB)

    def pin_input(mount):
        cluster.run_firn("hsm", "restore", "-r", "--pin", "1d", mount / "input")

    for _ in range(ROUND_COUNT):
        map_in_parallel(pin_input, cluster.mounts[:command_count])
        cluster.run_firn("hsm", "unpin", "-r", cluster.mounts[0] / "input")


def test_partly_released_file_counts_with_its_size(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 20 * MIB)
    with path.open("r+b") as file:
        file.write(bytes(10 * MIB))
    cluster.run_firn("hsm", "restore", "--pin", "1d", path)
