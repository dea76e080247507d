"""Prefetching covers the next files of a directory, wherever they were created."""

import pytest

from support.files import KIB, create_directories, write_file
from support.waiting import wait_until

FILE_COUNT = 16


@pytest.mark.parametrize("source_count", [1, 8])
def test_files_from_several_directories_are_prefetched(cluster, source_count):
    sources = create_directories(cluster.mounts[0], source_count)
    directory = cluster.mounts[0] / "results"
    directory.mkdir()
    paths = [directory / f"tas_{index:02}.nc" for index in range(FILE_COUNT)]
    for index, path in enumerate(paths):
        source = sources[index % source_count] / path.name
        write_file(source, KIB)
        source.rename(path)
        cluster.run_firn("hsm", "archive", "--wait", path)
    cluster.run_firn("hsm", "release", *paths)
    if len({state["volume"] for state in cluster.list_states(*paths)}) > 1:
        pytest.skip("the files are on several volumes")
    for path in paths[:2]:
        path.read_bytes()
    wait_until(lambda: not any(state["released"] for state in cluster.list_states(*paths)), "the prefetch", timeout=10)
