"""`firn changelog` (docs/operators/policies.md)."""

import base64
import contextlib
import json
import mmap
import os
import subprocess
import time

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.recovery import accept_metadata_disks, run_operator_command, save_metadata_disks, swap_metadata_disks
from support.users import OWNER
from support.waiting import wait_until


def run_changelog(cluster, *arguments, check=True):
    return cluster.run_firn("changelog", *arguments, cluster.mounts[0], check=check)


def read_records(cluster, name="consumer"):
    return [json.loads(line) for line in run_changelog(cluster, "read", name, "--json").stdout.splitlines()]


def describe_records(records, directory):
    keys = ("old_path", "path")
    return [" ".join([row["type"], *(os.path.relpath(row[k], directory) for k in keys if row[k])]) for row in records]


@contextlib.contextmanager
def register_consumer(cluster):
    run_changelog(cluster, "register", "consumer")
    try:
        yield
    finally:
        run_changelog(cluster, "deregister", "consumer")


@pytest.fixture
def consumer(shared_cluster, directory):
    with register_consumer(shared_cluster):
        yield


@pytest.mark.usefixtures("consumer")
def test_each_kind_of_change_has_the_path_of_its_time(shared_cluster, directories):
    directory, other_directory = directories
    (directory / "run").mkdir()
    path = directory / "run/file"
    path.write_bytes(b"x" * 10000)
    (other_directory / "run/file").chmod(0o600)
    os.setxattr(path, "user.model", b"1")
    shared_cluster.archive_and_release(path)
    shared_cluster.run_firn("hsm", "restore", "--wait", path)
    (directory / "run").rename(directory / "done")
    os.link(directory / "done/file", directory / "done/link")
    (directory / "done/new").symlink_to("link")
    (directory / "done/new").rename(directory / "done/link")
    os.truncate(directory / "done/file", 5)
    shared_cluster.run_firn("rm", "-r", directory / "done")

    assert describe_records(read_records(shared_cluster), directory) == [
        "mkdir run",
        *(f"{kind} run/file" for kind in ("create", "write", "setattr", "setattr", "archive", "release", "restore")),
        "rename run done",
        "link done/link",
        "create done/new",
        "unlink done/link",
        "rename done/new done/link",
        "write done/file",
        "unlink done/file",
        "unlink done/link",
        "rmdir done",
    ]


@pytest.mark.parametrize(
    ("command", "expected_records"),
    [
        ("fallocate -l 20000 file", ["write file"]),
        ("fallocate -l 100 file", ["write file"]),
        ("fallocate --keep-size -l 20000 file", ["write file"]),
        ("fallocate --punch-hole -l 4096 file", ["write file"]),
        ("truncate -s 10000 file", ["write file"]),
        (": >file", ["write file"]),
        (": >new", ["create new"]),
        ("mkfifo new", ["create new"]),
        ("touch -a file", ["setattr file"]),
        ("chown 5:5 file", ["setattr file"]),
        ("setfacl -m u:5:r file", ["setattr file"]),
        ("setfacl -d -m u:5:r .", ["setattr ."]),
        ("chmod 700 .", ["setattr ."]),
        ("firn hsm set --norelease file", ["setattr file"]),
        ("firn hsm set --norelease .", ["setattr ."]),
        ("firn rm file; firn undelete file", ["unlink file", "create file"]),
        ("mkdir a b; mv -T a b", ["mkdir a", "mkdir b", "rename a b", "rmdir b"]),
        ("exec 3>>file; rm file; echo >&3", ["unlink file", "write"]),
        ("cat file; flock file true; ls -l; firn du .; firn hsm restore --pin 1h file; ! rmdir file", []),
    ],
)
@pytest.mark.parametrize("is_split", [False, True])
def test_command_has_one_record_for_each_change(shared_cluster, directory, is_split, command, expected_records):
    if is_split:
        shared_cluster.run_firn("directory", "split", directory)
    (directory / "file").write_bytes(b"x" * 10000)
    shared_cluster.run_firn("hsm", "archive", "--wait", directory / "file")
    environment = os.environ | {"PATH": f"{shared_cluster.binary_directory}:{os.environ['PATH']}"}

    with register_consumer(shared_cluster):
        subprocess.run(["sh", "-ec", command], cwd=directory, env=environment, stdout=subprocess.DEVNULL, check=True)
        records = read_records(shared_cluster)

    assert sorted(describe_records(records, directory)) == sorted(expected_records)


def store_through_mapping(path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        mapping.flush()


def test_imported_file_has_records_of_its_restore_and_of_a_mapped_write(shared_cluster, directory):
    path = directory / "file"
    rows = write_volumes(shared_cluster, {f"{directory.name}/file": b"x" * 10000})

    with register_consumer(shared_cluster):
        run_import(shared_cluster, format_manifest(rows))
        os.chown(path, OWNER.uid, OWNER.gid)
        shared_cluster.run_firn("hsm", "restore", "--wait", path)
        OWNER.call(store_through_mapping, path)
        records = [row for row in read_records(shared_cluster) if row["path"] == str(path) and row["type"] != "archive"]

    expected_records = [("create", 0), ("setattr", 0), ("restore", 0), ("write", OWNER.uid)]
    assert [(row["type"], row["uid"]) for row in records] == expected_records


def test_record_names_who_has_deleted_a_file(shared_cluster, directories):
    directories[0].chmod(0o777)
    name = os.fsdecode(b"result\xff\n")
    (directories[0] / name).touch()
    fid = (directories[0] / name).stat().st_ino
    run_changelog(shared_cluster, "register", "audit")
    start_time = time.time()
    OWNER.call(os.unlink, directories[1] / name)
    (directories[0] / "other").mkdir()

    deletion, creation = read_records(shared_cluster, "audit")
    lines = run_changelog(shared_cluster, "read", "audit").stdout.splitlines()
    run_changelog(shared_cluster, "deregister", "audit")

    assert (deletion["type"], deletion["fid"], deletion["uid"], creation["uid"]) == ("unlink", fid, OWNER.uid, 0)
    assert base64.b64decode(deletion["path_base64"]) == bytes(directories[0] / name)
    assert "" != deletion["client"] != creation["client"]
    assert start_time - 0.01 <= deletion["time"] <= time.time()
    assert len(lines) == 2


@pytest.mark.usefixtures("consumer")
def test_clear_drops_records_of_one_consumer(shared_cluster, directory):
    run_changelog(shared_cluster, "register", "second")
    for index in range(20):
        (directory / str(index)).mkdir()
    records = read_records(shared_cluster)

    for index in (9, 4):
        run_changelog(shared_cluster, "clear", "consumer", records[index]["cursor"])
    run_changelog(shared_cluster, "register", "consumer")

    assert read_records(shared_cluster) == records[10:]
    assert len(read_records(shared_cluster, "second")) == 20
    rows = map(json.loads, run_changelog(shared_cluster, "list", "--json").stdout.splitlines())
    assert {row["name"]: row["records"] for row in rows} == {"consumer": 10, "second": 20}
    run_changelog(shared_cluster, "deregister", "second")


@pytest.mark.usefixtures("consumer")
def test_bad_requests_change_nothing(shared_cluster, directory, run_firn_as):
    run_changelog(shared_cluster, "register", "second")
    (directory / "file").mkdir()
    cursor = read_records(shared_cluster)[0]["cursor"]

    for arguments, status, message in [
        (("clear", "consumer", cursor[:-2]), 2, "is not a cursor"),
        (("clear", "consumer", "17"), 2, "is not a cursor"),
        (("clear", "second", cursor), 1, "another consumer"),
        (("read", "unknown"), 1, "no such consumer"),
        (("register", "a b"), 2, "letters"),
        (("register", "third", "--limit", "1"), 2, "at least"),
    ]:
        result = run_changelog(shared_cluster, *arguments, check=False)
        assert (result.returncode, message in result.stderr) == (status, True), result.stderr
    for arguments in (["read", "consumer"], ["register", "own"], ["clear", "consumer", cursor], ["list"]):
        result = run_firn_as(OWNER, "changelog", *arguments, directory)
        assert (result.returncode, result.stdout, "only root" in result.stderr) == (1, "", True)

    assert len(read_records(shared_cluster)) == len(read_records(shared_cluster, "second")) == 1
    run_changelog(shared_cluster, "deregister", "second")


@pytest.mark.parametrize("recovery", ["restore", "accept-history"])
def test_records_survive_a_crash_and_a_recovery_leaves_a_gap(cluster, recovery):
    mount = cluster.mounts[0]
    backup = cluster.scratch_directory / "backup"
    run_changelog(cluster, "register", "consumer")
    (mount / "saved").mkdir()
    run_operator_command(cluster, "backup", "create", backup)
    disks = save_metadata_disks(cluster, "disks")
    (mount / "lost").write_bytes(b"x" * 100000)
    cluster.kill_all()
    cluster.start_all()
    records = read_records(cluster)
    assert describe_records(records, mount) == ["mkdir saved", "create lost", "write lost"]

    if recovery == "restore":
        swap_metadata_disks(cluster)
        run_operator_command(cluster, "backup", "restore", backup)
        cluster.restart_all()
    else:
        accept_metadata_disks(cluster, disks)
    run_changelog(cluster, "clear", "consumer", records[-1]["cursor"])
    (mount / "saved/new").mkdir()

    assert describe_records(read_records(cluster), mount) == ["gap", "mkdir saved/new"]


@pytest.mark.cluster_options(shards=2)
def test_shard_that_is_added_later_logs_its_first_changes(cluster):
    run_changelog(cluster, "register", "consumer")
    run_operator_command(cluster, "shard", "add", 2)
    names = []

    def create_directory_on_last_shard():
        names.append(str(len(names)))
        (cluster.mounts[0] / names[-1]).mkdir()
        return (cluster.mounts[0] / names[-1]).stat().st_ino >> 48 == 4

    wait_until(create_directory_on_last_shard, "a directory on the last shard")

    assert describe_records(read_records(cluster), cluster.mounts[0]) == [f"mkdir {name}" for name in names]
