"""Ids in JSON must survive a parser that stores numbers as doubles, as jq 1.6 and JavaScript do."""

import pytest

from support.commands import read_json_lines
from support.files import create_directories
from support.manifest import format_manifest, run_import
from support.marks import reproduces_open_bug


def find_files_with_doubles(cluster):
    arguments = ("find", "--type", "f", cluster.mounts[0])
    return read_json_lines(cluster, *arguments, parse_int=lambda digits: int(float(digits)))


@pytest.mark.cluster_options(shards=48, meta_nodes=1, mounts=1)
@reproduces_open_bug("from shard 32, a FID in JSON exceeds 2^53, so jq rounds it to that of another file")
def test_fid_from_json_names_its_file(cluster):
    for directory in create_directories(cluster.mounts[0], 60):
        (directory / "first").touch()
        (directory / "second").touch()

    records = find_files_with_doubles(cluster)

    assert len(records) == 120
    for record in records:
        result = cluster.run_firn("path", "--mount", cluster.mounts[0], record["fid"], check=False)
        assert result.stdout.strip() == record["path"]


@reproduces_open_bug("the id of an imported volume in JSON exceeds 2^53, so jq rounds it to that of another volume")
def test_volume_id_from_json_names_its_volume(cluster):
    rows = [
        [f"tape{number}", 100, 0, 0, 644, 1, 1, "-", "archive-0", f"synthetic-{number}", 0] for number in range(16, 25)
    ]
    run_import(cluster, format_manifest(rows))

    records = find_files_with_doubles(cluster)

    assert len(records) == len(rows)
    for record in records:
        result = cluster.run_firn("find", cluster.mounts[0], "--volume", record["volume"])
        assert result.stdout.split() == [record["path"]]
