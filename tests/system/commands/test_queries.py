"""`firn find` and `firn du` (docs/users/using-firn.md)."""

import base64
import json
import os
import subprocess
import time

import pytest

from support.manifest import compute_checksum
from support.users import GROUP_MEMBER, OTHER_USER, OWNER

DAY = 24 * 3600


def find_names(cluster, directory, *options):
    output = cluster.run_firn("find", directory, "-0", *options).stdout
    return sorted(path.removeprefix(f"{directory}/") for path in output.split("\0")[:-1])


def list_objects(cluster, *arguments):
    return [json.loads(line) for line in cluster.run_firn(*arguments, "--json").stdout.splitlines()]


def get_totals(cluster, directory, *options):
    rows = list_objects(cluster, "du", directory, *options)
    return {os.path.relpath(row["path"], directory): (row["files"], row["bytes"]) for row in rows}


def set_age(path, days):
    past = time.time() - days * DAY
    os.utime(path, (past, past))


@pytest.fixture(scope="module")
def tree(shared_cluster):
    """Has split directories, and files whose inodes are on another shard than their names."""
    root = shared_cluster.mounts[0] / "tree"
    for index in range(8):
        directory = root / f"run{index}" / "output"
        directory.mkdir(parents=True)
        (directory / "early.nc").write_bytes(b"e")
        if index % 4 == 0:
            shared_cluster.run_firn("directory", "split", directory)
        for number in range(140 if index < 2 else 6):
            path = (root if number % 5 == 0 else directory) / f"{number}.{'nc' if number % 2 else 'txt'}"
            path.write_bytes(b"x" * (number % 7))
            if number % 3 == 0:
                os.chown(path, OWNER.uid, OWNER.gid)
            if number % 4 == 0:
                set_age(path, 100)
            path.rename(directory / path.name)
        (directory / "link.nc").symlink_to("early.nc")
        (directory / "empty").mkdir()
        set_age(directory, 100)
    (root / "run0" / "output" / "late").touch()
    return shared_cluster.mounts[1] / "tree"


@pytest.mark.parametrize(
    ("options", "predicates"),
    [
        ("", ""),
        ("--type d", "-type d"),
        ("--type l", "-type l"),
        ("--name *[13].nc", "-name *[13].nc"),
        (f"--user {OWNER.uid} --min-size 4", f"-type f -uid {OWNER.uid} -size +3c"),
        (f"--group {OWNER.gid}", f"-gid {OWNER.gid}"),
        ("--unmodified-for 90d", "-mtime +90"),
        ("--modified-within 1d", "-mtime -1"),
        ("--unused-for 90d", "-type f -atime +90 -mtime +90"),
    ],
)
def test_find_agrees_with_a_walk(shared_cluster, tree, options, predicates):
    command = ["find", tree, "-mindepth", "1", *predicates.split(), "-printf", "%P\n"]
    expected_names = sorted(subprocess.check_output(command, text=True).splitlines())

    assert find_names(shared_cluster, tree, *options.split()) == expected_names != []


def test_du_agrees_with_a_walk(shared_cluster, tree):
    expected_totals = {}
    for directory in [tree, *tree.iterdir()]:
        sizes = [path.stat().st_size for path in directory.rglob("*") if path.is_file() and not path.is_symlink()]
        expected_totals[os.path.relpath(directory, tree)] = (len(sizes), sum(sizes))

    assert get_totals(shared_cluster, tree, "--depth", 1) == expected_totals
    assert get_totals(shared_cluster, tree) == {".": expected_totals["."]}


def test_du_counts_a_linked_file_once_in_each_directory(shared_cluster, directory):
    for name in ("a/deep", "b", "c"):
        (directory / name).mkdir(parents=True)
    (directory / "a/file").write_bytes(b"12345")
    for name in ("a/second", "a/deep/third", "b/fourth"):
        os.link(directory / "a/file", directory / name)

    assert get_totals(shared_cluster, directory, "--depth", 1) == {".": (1, 5), "a": (1, 5), "b": (1, 5), "c": (0, 0)}


def test_file_that_was_just_read_or_written_is_not_unused(shared_cluster, directories):
    for name in ("read", "written", "unused"):
        (directories[0] / name).write_bytes(b"content")
        set_age(directories[0] / name, 100)
    (directories[0] / "read").read_bytes()

    with (directories[0] / "written").open("r+b", buffering=0) as file:
        file.write(b"C")
        for directory in directories:
            assert find_names(shared_cluster, directory, "--unused-for", "90d") == ["unused"]


def test_states_volumes_and_checksums(shared_cluster, directory):
    for name in ("new", "archived", "released", "dirty"):
        (directory / name).write_bytes(name.encode() * 2000)
    shared_cluster.run_firn("hsm", "archive", "--wait", directory / "archived", directory / "dirty")
    shared_cluster.archive_and_release(directory / "released")
    with (directory / "dirty").open("ab") as file:
        file.write(b"x")

    for state, expected_names in {
        "resident": ["archived", "dirty", "new"],
        "released": ["released"],
        "dirty": ["dirty"],
        "unarchived": ["dirty", "new"],
    }.items():
        assert find_names(shared_cluster, directory, "--state", state) == expected_names
    volumes = [row["volume"] for row in shared_cluster.list_volumes()]
    copies = [name for volume in volumes for name in find_names(shared_cluster, directory, "--volume", volume)]
    assert sorted(copies) == sorted(2 * ["archived", "dirty", "released"])
    (row,) = list_objects(shared_cluster, "find", directory / "released")
    assert row.items() >= shared_cluster.get_state(directory / "released").items()
    assert (row["released"], row["action"]) == (True, "none")
    assert row["checksum"] == f"{compute_checksum(b'released' * 2000):016x}"
    assert row["mtime"] == int((directory / "released").stat().st_mtime)
    assert list_objects(shared_cluster, "find", directory / "dirty")[0]["checksum"] is None
    (totals,) = list_objects(shared_cluster, "du", directory)
    assert (totals["bytes"], totals["resident_bytes"]) == (48001, 32001)


@pytest.mark.parametrize("mode", [0o700, 0o711, 0o744])
@pytest.mark.parametrize("is_split", [False, True])
def test_user_learns_nothing_below_a_private_directory(shared_cluster, directory, run_firn_as, mode, is_split):
    private = directory / "private"
    private.mkdir()
    if is_split:
        shared_cluster.run_firn("directory", "split", private)
    for index in range(8):
        (private / f"secret{index}").mkdir()
        (private / f"secret{index}" / "file").write_bytes(b"secret")
    private.chmod(mode)
    (directory / "public").write_bytes(b"1")

    found = run_firn_as(OTHER_USER, "find", directory)
    summed = run_firn_as(OTHER_USER, "du", "--json", "--depth", "3", directory)

    assert sorted(found.stdout.splitlines()) == [str(private), str(directory / "public")]
    assert json.loads(summed.stdout) == {"path": str(directory), "files": 1, "bytes": 1, "resident_bytes": 1}
    for result in (found, summed):
        assert (result.returncode, result.stderr) == (1, f"firn: {private}: Permission denied\n")


def test_groups_and_acls_decide_what_a_user_sees(shared_cluster, directory, run_firn_as):
    for name, acl in {"group": "g::rx,o::-", "allowed": f"u:{OTHER_USER.uid}:rx,g::-,o::-", "denied": "g::-"}.items():
        (directory / name).mkdir()
        (directory / name / "file").touch()
        os.chown(directory / name, 0, OWNER.gid)
        subprocess.run(["setfacl", "-m", acl, directory / name], check=True)

    for user, names in [(GROUP_MEMBER, ["group"]), (OTHER_USER, ["allowed", "denied"])]:
        paths = run_firn_as(user, "find", "--type", "f", directory).stdout.splitlines()
        assert sorted(paths) == [str(directory / name / "file") for name in names]


def test_checksum_needs_read_access(shared_cluster, directory, run_firn_as):
    path = directory / "pin"
    path.write_bytes(b"1234")
    os.chown(path, OWNER.uid, OWNER.gid)
    path.chmod(0o640)
    shared_cluster.run_firn("hsm", "archive", "--wait", path)

    results = [run_firn_as(user, "find", "--json", directory) for user in (GROUP_MEMBER, OTHER_USER)]

    assert [json.loads(result.stdout)["checksum"] for result in results] == [f"{compute_checksum(b'1234'):016x}", None]


def test_mount_points_are_skipped(shared_cluster, directory):
    (directory / "inner/covered").mkdir(parents=True)
    for name in ("masked", "inner/masked", "inner/covered/file", "inner/file"):
        (directory / name).write_bytes(b"1")
    script = 'for f in masked inner/masked; do mount --bind /dev/null $f; done; mount -t tmpfs x inner/covered; "$@"'
    options = {"launcher": ["unshare", "--mount", "sh", "-ec", script, "sh"], "cwd": directory}

    found = shared_cluster.run_firn("find", ".", **options)
    summed = shared_cluster.run_firn("du", "--json", ".", **options)

    assert sorted(found.stdout.splitlines()) == ["./inner", "./inner/file"]
    assert json.loads(summed.stdout)["files"] == 1
    assert found.stderr.count("is a mount point") == 3


def test_brackets_in_a_pattern(shared_cluster, directory):
    for name in "[]a1":
        (directory / name).touch()

    for pattern, names in {"\\[": "[", "[[]": "[", "[]]": "]", "[!]]": "1[a", "[[:digit:]\\]]": "1]", "]": "]"}.items():
        assert find_names(shared_cluster, directory, "--name", pattern) == list(names)


def test_names_stay_text(shared_cluster, directory):
    for name in (b"line\nbreak\x1b", b"\xff", "é".encode()):
        (directory / os.fsdecode(name)).touch()

    lines = shared_cluster.run_firn("find", directory).stdout.splitlines()
    (row,) = list_objects(shared_cluster, "find", directory, "--name", os.fsdecode(b"\xff"))

    assert len(lines) == 3
    assert all(line.isprintable() for line in lines)
    assert base64.b64decode(row["path_base64"]) == bytes(directory) + b"/\xff"
    assert find_names(shared_cluster, directory, "--name", "?") == ["\\xff", "é"]


@pytest.mark.parametrize(
    "arguments",
    [
        "find --type x",
        "find --name a/b",
        "find --name a --name b",
        "find --name *[[[",
        "find --name [!]",
        "find --name [[:alpha:]",
        "find --user nobody-has-this-name",
        "find --min-size=-1",
        "find --unused-for 90",
        "find --state cold",
        "find --volume A1",
        "find -0 --json",
        "du --depth=-1",
    ],
)
def test_bad_filter_is_a_usage_error(shared_cluster, directory, arguments):
    result = shared_cluster.run_firn(*arguments.split(), directory, check=False)

    assert (result.returncode, result.stdout) == (2, "")
    assert arguments.split()[-1].partition("=")[0] in result.stderr or arguments.split()[1] in result.stderr


@pytest.mark.parametrize("command", ["find", "du"])
def test_unknown_volume_is_an_error(shared_cluster, directory, command):
    (directory / "file").write_bytes(b"x")

    result = shared_cluster.run_firn(command, directory, "--volume", 17, check=False)

    assert result.returncode == 1
    assert "no archive node has volume 17" in result.stderr


def test_search_by_volume_needs_no_archive_node(cluster):
    root = cluster.mounts[0]
    (root / "empty").mkdir()
    (root / "file").write_bytes(b"x" * 20_000)
    cluster.run_firn("hsm", "archive", "--wait", root / "file")
    row = cluster.list_volumes()[0]
    cluster.kill(cluster.get_process(row["node"]))

    assert find_names(cluster, root, "--volume", row["volume"]) == ["file"]
    assert find_names(cluster, root / "empty", "--volume", row["volume"]) == []


def test_missing_path_fails_and_the_others_are_searched(shared_cluster, directory):
    (directory / "file").touch()

    result = shared_cluster.run_firn("find", directory / "missing", f"{directory}/", check=False)

    assert (result.returncode, result.stdout) == (1, f"{directory}/file\n")
    assert "missing: No such file or directory" in result.stderr
