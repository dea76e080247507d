"""Imported volumes that are much larger than archive_volume_size, so that one pass has many full seeks."""

import pytest

from support.files import KIB, MIB, make_content
from support.manifest import compute_checksum, format_manifest, get_volume_path, run_import
from support.marks import requires_root
from support.waiting import wait_until

FILE_COUNT = 100
FILE_SIZE = 10 * KIB

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(
        shards=1, meta_threads=1, movers=1, mounts=1, archive_volume_size="1MiB", archive_seek_time="120ms"
    ),
]


def import_spread_files(cluster, distance):
    """Returns the contents by name. The copies begin `distance` bytes apart."""
    contents = {f"file{index}": make_content(index, FILE_SIZE) for index in range(FILE_COUNT)}
    volume_path = get_volume_path(cluster, 0, 1)
    volume_path.parent.mkdir(exist_ok=True)
    rows = []
    with volume_path.open("wb") as volume:
        for index, (name, content) in enumerate(contents.items()):
            volume.seek(index * distance)
            volume.write(content)
            checksum = f"{compute_checksum(content):016x}"
            rows.append([name, FILE_SIZE, 0, 0, 644, 1, 1, checksum, "archive-0", 1, index * distance])
    run_import(cluster, format_manifest(rows))
    return contents


@pytest.mark.parametrize("distance", [FILE_SIZE, MIB])
def test_volume_with_spread_copies_is_retired(cluster, distance):
    contents = import_spread_files(cluster, distance)
    (volume,) = cluster.list_volumes()
    arguments = ("volume", "retire", "--wait", cluster.mounts[0], volume["volume"])
    command = cluster.spawn(cluster.binary_directory / "firn", *arguments)
    wait_until(lambda: command.poll() is not None, "the end of at most 12 s of seeks", 35)
    assert command.returncode == 0
    assert {name: (cluster.mounts[0] / name).read_bytes() for name in contents} == contents
