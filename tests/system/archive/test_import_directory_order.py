"""The effect of a manifest's directory line on the directories that later lines create."""

import contextlib
import stat

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.waiting import start_call

GROUP_ID = 567
PROJECT_COUNT = 8


@pytest.mark.parametrize("job_count", [1, 16])
def test_implicit_directory_inherits_from_an_earlier_directory_line(cluster, job_count):
    paths = [f"project{index}/run" for index in range(PROJECT_COUNT)]
    rows = []
    for index, file_row in enumerate(write_volumes(cluster, {f"/{path}/file": b"content" for path in paths})):
        rows += [[f"/project{index}/", 0, 0, GROUP_ID, "2770"], file_row]

    run_import(cluster, format_manifest(rows), "--jobs", job_count)

    for path in paths:
        attributes = (cluster.mounts[0] / path).stat()
        assert (attributes.st_gid, stat.S_IMODE(attributes.st_mode)) == (GROUP_ID, 0o2755), path


def test_private_directory_never_has_a_wider_mode(cluster, disk_faults):
    """An interruption would leave the mode that the directory has between two log entries."""
    path = cluster.mounts[0] / "private"
    modes = set()
    with disk_faults.inject("slow_sync", 200, *cluster.list_processes("meta")):
        importer = start_call(run_import, cluster, format_manifest([["/private/", 0, 0, GROUP_ID, "700"]]))
        while not importer.done():
            with contextlib.suppress(FileNotFoundError):
                modes.add(stat.S_IMODE(path.stat().st_mode))
    importer.result()
    assert modes | {stat.S_IMODE(path.stat().st_mode)} == {0o700}
