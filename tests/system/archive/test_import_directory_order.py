"""The effect of a manifest's directory line on the directories that later lines create."""

import stat

import pytest

from support.manifest import format_manifest, run_import, write_volumes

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
