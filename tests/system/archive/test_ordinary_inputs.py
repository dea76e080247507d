"""Valid manifests and credentials files, which must be applied in full."""

import json
import os

import pytest

from support.commands import SINGLE_NODE_OPTIONS, assert_readable
from support.files import MIB, make_content
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import reproduces_open_bug
from support.recovery import run_operator_command
from support.tiered_s3 import attach_tiered_server

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)

CREDENTIALS = "[default]\naws_access_key_id = dummy\naws_secret_access_key = dummy\n"
CREDENTIALS_BY_STYLE = {
    "plain": CREDENTIALS,
    "colons": CREDENTIALS.replace(" = ", ": "),
    "colon in another section": CREDENTIALS + "\n[other]\nregion: eu-west-1\n",
    "nested block": CREDENTIALS + "region = us-east-1\ns3 =\n  region = us-east-1\n",
}


@reproduces_open_bug("a symbolic link stops an import in a project that is at its limit of files")
def test_symbolic_link_is_imported_above_a_quota(cluster):
    (project := cluster.mounts[0] / "project").mkdir()
    cluster.run_firn("quota", "set", "--project", project, "--files", 10, cluster.mounts[0])
    rows = write_volumes(cluster, {f"project/run-{index}": b"data" for index in range(20)})
    run_import(cluster, format_manifest(rows))

    run_import(cluster, format_manifest([["project/latest", 5, *rows[0][2:7], "symlink", "run-0"]]))

    assert os.readlink(project / "latest") == "run-0"


@reproduces_open_bug("a repeated import reports other content for a file with zeros that was read and archived")
def test_repeated_import_accepts_a_restored_sparse_file(cluster):
    content = make_content(1, MIB) + bytes(8 * MIB) + make_content(2, MIB)
    manifest = format_manifest(write_volumes(cluster, {"file": content}, [0]))
    run_import(cluster, manifest)
    assert_readable(cluster, cluster.mounts[0] / "file", content)
    cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "file")

    assert json.loads(run_import(cluster, manifest).stdout)["already_imported"] == 1


def test_piped_import_applies_a_directory_line_before_a_bad_line(cluster):
    (directory := cluster.mounts[0] / "lab").mkdir(0o755)
    (row,) = write_volumes(cluster, {"lab/file": b"data"}, [0])
    row[-2] += 1  # A volume that does not exist.

    result = run_import(cluster, format_manifest([["lab/", 0, 1000, 100, 700], row]), is_piped=True, check=False)

    assert "line 2" in result.stderr
    assert directory.stat().st_mode & 0o777 == 0o700


@reproduces_open_bug("credentials files with `key: value` or a nested block are refused, unlike by the AWS CLI")
def test_credentials_files_of_the_aws_cli_are_accepted(stopped_cluster):
    def is_accepted(text):
        server.credentials_path.write_text(text)
        return (
            run_operator_command(stopped_cluster, "backend", "check", "--name", "archive-0", check=False).returncode
            == 0
        )

    with attach_tiered_server(stopped_cluster) as server:
        stopped_cluster.start_all()
        assert [style for style, text in CREDENTIALS_BY_STYLE.items() if not is_accepted(text)] == []
