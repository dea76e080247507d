"""`firn import`: stubs for objects that the archive nodes already hold."""

import errno
import json
import os
import stat
import subprocess

import pytest

from support.client_load import ClientLoad
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.users import OWNER
from support.waiting import wait_until

pytestmark = requires_root

HEADER = [
    "path",
    "size",
    "uid",
    "gid",
    "mode",
    "mtime",
    "atime",
    "checksum",
    "node",
    "volume",
    "offset",
    "node2",
    "volume2",
    "offset2",
]


def start_synthetic_import(cluster, file_count, *arguments):
    generator = [cluster.binary_directory / "client_load", "manifest", "--archive", "archive-0", "archive-1"]
    manifest = cluster.spawn(*generator, "--files", file_count, *arguments, stdout=subprocess.PIPE)
    command = [cluster.binary_directory / "firn", "import", "--json", "--config", cluster.directory / "firn.toml", "-"]
    return cluster.spawn(*command, stdin=manifest.stdout, stdout=subprocess.PIPE)


def test_stub_is_restored_released_and_purged(cluster):
    contents = {"a/b/large.nc": os.urandom(9_000_000), "a/b/empty": b"", "top": b"x", r"a/tab\t\377": b"escaped"}
    rows = write_volumes(cluster, contents)
    result = run_import(cluster, format_manifest([["a/", "", 7, 8, "2750"], *rows]))
    assert json.loads(result.stdout)["imported"] == 4

    mount = cluster.mounts[1]
    path = mount / "a/b/large.nc"
    attributes = path.stat()
    assert (attributes.st_size, attributes.st_uid, attributes.st_gid) == (9_000_000, 1234, 567)
    assert (attributes.st_mode, attributes.st_mtime, attributes.st_atime) == (0o100640, 1500000000.25, 1600000000)
    assert ((mount / "a").stat().st_uid, stat.S_IMODE((mount / "a").stat().st_mode)) == (7, 0o2750)
    assert cluster.get_state(path)["released"]
    cluster.assert_fsck_passes()

    assert (mount / os.fsdecode(b"a/tab\t\xff")).read_bytes() == b"escaped"
    assert (mount / "a/b/empty").read_bytes() == b""
    assert path.read_bytes() == contents["a/b/large.nc"]
    cluster.run_firn("hsm", "release", path)
    assert path.read_bytes() == contents["a/b/large.nc"]

    subprocess.run(["rm", "-r", mount / "a", mount / "top"], check=True)
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()
    assert get_volume_path(cluster, 0, rows[0][9]).stat().st_size > 9_000_000


def test_single_copy_gets_its_second_at_the_first_restore(cluster):
    content = os.urandom(100_000)
    rows = write_volumes(cluster, {"single": content}, node_indexes=[1])
    run_import(cluster, format_manifest(rows))
    path = cluster.mounts[0] / "single"
    assert path.read_bytes() == content
    cluster.wait_until_idle()
    cluster.run_firn("hsm", "release", path)
    cluster.assert_fsck_passes()
    cluster.kill(cluster.get_process("archive-1"))
    assert path.read_bytes() == content


def test_bad_copy_is_rebuilt_and_wrong_checksum_is_never_served(cluster):
    content = os.urandom(1000)
    rows = write_volumes(cluster, {"repairable": content})
    wrong_rows = write_volumes(cluster, {"wrong": content})
    wrong_rows[0][7] = "0123456789abcdef"
    run_import(cluster, format_manifest(rows + wrong_rows))
    get_volume_path(cluster, 0, rows[0][9]).unlink()
    assert (cluster.mounts[0] / "repairable").read_bytes() == content
    with pytest.raises(OSError, match=rf"\[Errno {errno.EIO}\]"):
        (cluster.mounts[0] / "wrong").read_bytes()

    (cluster.mounts[0] / "wrong").unlink()
    cluster.assert_fsck_passes()
    cluster.run_firn("hsm", "release", cluster.mounts[0] / "repairable")
    cluster.kill(cluster.get_process("archive-1"))
    assert (cluster.mounts[0] / "repairable").read_bytes() == content


CLEAN_VARIANTS = {
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "byte_order_mark": lambda text: "\ufeff" + text,
    "blank_lines_and_comment": lambda text: "\n# tapes\n" + text.replace("\n", "\n\t\t\n\n"),
    "no_final_newline": lambda text: text.rstrip("\n"),
    "header": lambda text: "\t".join(HEADER).upper() + "\n" + text,
    "letter_case": lambda text: text.replace("archive-", "ARCHIVE-"),
    "trailing_tabs": lambda text: text.replace("\n", "\t\t\n"),
}


@pytest.mark.parametrize("variant", CLEAN_VARIANTS)
def test_manifest_as_users_save_it(shared_cluster, directory, variant):
    rows = write_volumes(shared_cluster, {f"/{directory.name}/{name}": name.encode() for name in ("b", "a")})
    run_import(shared_cluster, CLEAN_VARIANTS[variant](format_manifest(rows)))
    assert {path.name: path.read_text() for path in directory.iterdir()} == {"a": "a", "b": "b"}


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        (0, '"quoted"', "no quotes or spaces"),
        (0, "a/../b", 'other than ".."'),
        (0, "n" * 256, "at most 255 bytes"),
        (0, "n" * 40_000, "the line is longer"),
        (1, "1,000", 'size is "1,000"'),
        (1, "9999", "but the copy ends at offset"),
        (2, "alice", 'uid is "alice"'),
        (4, "120777", 'mode is "120777"'),
        (5, "2020-01-01", "seconds since 1970"),
        (7, "1.2E+15", "16 hexadecimal digits"),
        (8, "meta-0", "the name of an archive node"),
        (9, "5", "imported/5 on archive-0: the file is missing"),
        (11, "archive-0", "another node"),
        (13, "", "13 fields"),
    ],
    ids=lambda value: str(value)[:12],
)
def test_bad_line_is_named_and_nothing_is_imported(shared_cluster, directory, column, value, message):
    rows = write_volumes(shared_cluster, {f"{directory.name}/sub/{name}": b"data" for name in "abc"})
    rows[1][column] = value
    result = run_import(shared_cluster, format_manifest(rows), check=False)
    assert result.returncode == 1
    assert "line 2: " in result.stderr
    assert message in result.stderr
    assert not list(directory.iterdir())


def test_ambiguous_manifest_gets_its_cause(shared_cluster, directory):
    rows = write_volumes(shared_cluster, {f"{directory.name}/a": b"data"})
    for text, options, message in [
        (format_manifest(rows, ","), {}, "separated by tabs"),
        ("Tape inventory\t\t\t\n" + format_manifest(rows), {}, "if the line is a title"),
        ("name\0\t1\n", {}, "a NUL byte; save the file as UTF-8 text"),
        (format_manifest([["path", "size", "gid", "uid"], *rows]), {}, 'column 3 of the header is "gid"'),
        (format_manifest(rows), {"encoding": "utf-16"}, "UTF-16"),
        (format_manifest(rows)[:-2], {"is_piped": True}, "may be truncated"),
    ]:
        assert message in run_import(shared_cluster, text, check=False, **options).stderr
    assert not list(directory.iterdir())


def test_pipe_stops_at_a_bad_line_and_continues(shared_cluster, directory):
    rows = write_volumes(shared_cluster, {f"{directory.name}/{name}": b"data" for name in "abcd"})
    (directory / "d").write_text("mine")
    result = run_import(shared_cluster, format_manifest([*rows[:2], ["bad", "x"], rows[3]]), is_piped=True, check=False)
    assert "line 3: " in result.stderr
    assert "--skip-lines 2" in result.stderr
    assert sorted(os.listdir(directory)) == ["a", "b", "d"]

    result = run_import(shared_cluster, format_manifest(rows), "--skip-lines", 1, is_piped=True, check=False)
    summary = json.loads(result.stdout)
    assert (result.returncode, summary["imported"], summary["already_imported"], summary["conflicts"]) == (1, 1, 1, 1)
    assert "line 4: d exists with other content" in result.stderr
    assert (directory / "d").read_text() == "mine"


def test_only_root_may_import(shared_cluster, run_firn_as):
    result = run_firn_as(OWNER, "import", "--config", shared_cluster.directory / "firn.toml", "/dev/null")
    assert result.returncode == 1
    assert "only root" in result.stderr


@pytest.mark.load
def test_interrupted_parallel_import_and_main_job(cluster):
    """Kills an importer and a leader, imports again, and restores synthetic stubs of every size class."""
    file_count = 200_000
    tree = {"small_files": 100_000, "large_directory": 20_000, "mean_size": 100_000}
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in tree.items()]
    importers = [start_synthetic_import(cluster, file_count, *arguments, "--parts=2", f"--part={n}") for n in range(2)]
    wait_until(lambda: cluster.get_status()["files"] > 0, "the first stubs")
    importers[0].kill()
    leader = cluster.find_leader()
    cluster.kill(leader)
    assert importers[1].wait() == 0
    cluster.start(leader)
    summary = json.load(start_synthetic_import(cluster, file_count, *arguments).stdout)
    assert summary["imported"] + summary["already_imported"] == cluster.get_status()["files"] == file_count

    names = sorted(os.listdir(cluster.mounts[0] / "lab/ensemble"))
    assert len(names) == tree["large_directory"]
    for path in (cluster.mounts[0] / "lab/ensemble" / name for name in names[::4000]):
        assert len(path.read_bytes()) == path.stat().st_size

    load = {"rate": 1000, "step_seconds": 3, "directories": 20, "restores": 2000, "uniform_share": 0.1}
    report = ClientLoad(cluster, "mix", files=file_count, **tree, **load).wait_for_report()
    assert report["restores_completed"] + report["restores_cancelled"] == 2000
    cluster.assert_fsck_passes()
