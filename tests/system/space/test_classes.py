"""`firn class` (docs/operators/policies.md)."""

import contextlib
import json
import mmap
import os
import random
import subprocess
import threading
import time

import pytest

from support.marks import requires_root
from support.recovery import (
    accept_metadata_disks,
    find_shard_leader,
    run_operator_command,
    save_metadata_disks,
    swap_metadata_disks,
)
from support.users import OWNER
from support.waiting import start_call, wait_until

PERIOD = 3
EXPIRY_TIMEOUT = 90


def list_objects(cluster, *arguments):
    return [json.loads(line) for line in cluster.run_firn(*arguments, "--json").stdout.splitlines()]


def apply_class(cluster, directory, name, *options):
    directory.mkdir(exist_ok=True)
    cluster.run_firn("class", "set", name, *options, directory)
    cluster.run_firn("class", "apply", name, directory)
    return directory


def apply_expiry(cluster, period=PERIOD):
    return apply_class(cluster, cluster.mounts[0] / "scratch", "scratch", "--delete-unused-after", f"{period}s")


def write_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(b"content")


def list_files(directory):
    return sorted(
        os.path.relpath(f"{parent}/{name}", directory) for parent, _, names in os.walk(directory) for name in names
    )


def wait_for_expiry(directory):
    """Returns once all files that were unused before the call have been due, and a walk has started since."""
    for name in ("first marker", "second marker"):
        write_files(directory, name)
        wait_until(lambda name=name: not (directory / name).exists(), "the marker's expiry", EXPIRY_TIMEOUT)


def test_expiry_spares_what_is_in_use_or_outside_the_class(cluster):
    mount = cluster.mounts[0]
    scratch = mount / "scratch"
    kept = ["flagged", "keep/nested", "linked", "mapped", "open", "pinned", "staged"]
    write_files(scratch, *kept, "unused", "deep/er/unused", "twin", "moved/file")
    cluster.run_firn("directory", "split", scratch / "deep")
    write_files(scratch / "deep", *map(str, range(300)))
    os.link(scratch / "twin", scratch / "deep/twin")
    os.link(scratch / "linked", mount / "link")
    (scratch / "symlink").symlink_to("unused")
    cluster.run_firn("hsm", "set", "--norelease", scratch / "flagged")
    cluster.run_firn("hsm", "restore", "--pin", "1h", scratch / "pinned")
    cluster.run_firn("stage", "create", "job", scratch / "staged")
    apply_class(cluster, scratch / "keep", "keep")
    with (scratch / "mapped").open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    with mapping, (cluster.mounts[1] / "scratch/open").open("rb"):
        apply_expiry(cluster, period=10)
        (scratch / "moved").rename(mount / "moved")
        wait_for_expiry(scratch)
        wait_until(lambda: list_files(scratch) == [*kept, "symlink"], "the expiry of the others", EXPIRY_TIMEOUT)
    assert list_files(mount / "moved") == ["file"]

    cluster.run_firn("stage", "release", "job", mount)
    wait_until(lambda: not {"mapped", "open", "staged"} & set(os.listdir(scratch)), "their expiry", EXPIRY_TIMEOUT)
    cluster.assert_fsck_passes()


@requires_root
def test_expiry_spares_files_that_are_held_without_an_open(cluster, tmp_path):
    scratch = cluster.mounts[0] / "scratch"
    view = cluster.mounts[1] / "scratch"
    write_files(scratch, "run/bound", "run/unused", "referenced", "unused")
    (tmp_path / "target").touch()
    with contextlib.ExitStack() as references:
        references.callback(os.close, os.open(scratch / "referenced", os.O_PATH))
        subprocess.run(["mount", "--bind", scratch / "run/bound", tmp_path / "target"], check=True)
        references.callback(subprocess.run, ["umount", tmp_path / "target"], check=True)
        # The path of the bind mount in the first mount's mountinfo is then outdated.
        (view / "run").rename(view / "renamed")
        apply_expiry(cluster, period=10)
        wait_until(lambda: "unused" not in os.listdir(view), "the expiry", EXPIRY_TIMEOUT)
        wait_until(lambda: "unused" not in os.listdir(view / "renamed"), "the expiry below it", EXPIRY_TIMEOUT)
        assert list_files(view) == ["referenced", "renamed/bound"]
    wait_until(lambda: not list_files(view), "their expiry", EXPIRY_TIMEOUT)


def test_period_counts_from_the_last_arrival_or_open(cluster):
    mount = cluster.mounts[0]
    scratch = apply_expiry(cluster)
    write_files(mount, "tree/sub/file", "moved", "linked", "old")
    for name in ("tree/sub/file", "moved", "linked", "old"):
        os.utime(mount / name, (1e9, 1e9))
    write_files(scratch, "read")
    descriptor = os.open(scratch / "read", os.O_RDONLY | os.O_NOATIME)
    wait_for_expiry(scratch)

    start_time = time.monotonic()
    os.close(descriptor)
    subprocess.run(["cp", "-p", mount / "old", scratch / "copied"], check=True)
    os.link(mount / "linked", scratch / "linked")
    (mount / "linked").unlink()
    for name in ("tree", "moved"):
        (mount / name).rename(scratch / name)

    wait_until(lambda: len(list_files(scratch)) < 5, "the first expiry", EXPIRY_TIMEOUT, interval=0.05)
    assert time.monotonic() - start_time >= PERIOD
    wait_until(lambda: not list_files(scratch), "the expiry of all", EXPIRY_TIMEOUT)


def test_expired_files_are_in_the_change_log_and_can_be_undeleted(cluster):
    mount = cluster.mounts[0]
    scratch = mount / "scratch"
    cluster.run_firn("changelog", "register", "audit", mount)
    write_files(mount, "scratch/run/local", *(f"{index}/file" for index in range(4)))
    for index in range(4):
        (mount / f"{index}/file").rename(scratch / f"run/{index}")
    names = list_files(scratch)
    cluster.archive_and_release(scratch)
    apply_expiry(cluster)
    wait_until(lambda: not list_files(scratch), "the expiry", EXPIRY_TIMEOUT)
    cluster.run_firn("class", "unapply", scratch)

    records = [row for row in list_objects(cluster, "changelog", "read", "audit", mount) if row["type"] == "unlink"]
    assert sorted((row["path"], row["uid"], row["client"]) for row in records) == [
        (f"{scratch}/{name}", 0, "expiry") for name in names
    ]
    cluster.run_firn("undelete", "-r", scratch)
    assert {name: (scratch / name).read_bytes() for name in list_files(scratch)} == dict.fromkeys(names, b"content")


@pytest.mark.parametrize("feature_level", [9, 10])
def test_undeleted_directory_gets_its_class_again(stopped_cluster, feature_level):
    cluster = stopped_cluster
    cluster.start_all(feature_level=feature_level)
    scratch = cluster.mounts[0] / "scratch"
    write_files(scratch, "keep/old")
    keep = apply_class(cluster, scratch / "keep", "keep")
    cluster.run_firn("hsm", "archive", "--wait", keep / "old")
    cluster.run_firn("rm", "-r", keep)
    apply_expiry(cluster)

    cluster.run_firn("undelete", "-r", keep)

    assert list_objects(cluster, "class", "show", keep)[0]["name"] == "keep"
    write_files(keep, "new")
    wait_for_expiry(scratch)
    assert list_files(keep) == ["new", "old"]


def test_only_the_first_undelete_of_a_directory_gets_its_class(cluster):
    keep = apply_class(cluster, cluster.mounts[0] / "keep", "keep")
    for name in "abc":
        (keep / name).touch()
    cluster.run_firn("rm", "-r", keep)

    for name in "abc":
        cluster.run_firn("undelete", keep / name)
        keep.rename(keep.with_name(name))

    (row,) = list_objects(cluster, "class", "list", cluster.mounts[0])
    assert [item["path"] for item in row["directories"]] == [str(keep.with_name("a"))]


@pytest.mark.cluster_options(archive_quiet_time="1s")
def test_archives_and_releases_follow_the_class(cluster):
    mount = cluster.mounts[0]
    never = apply_class(cluster, mount / "never", "never", "--no-archive")
    late = apply_class(cluster, mount / "late", "late", "--archive-after", "1h")
    cold = apply_class(cluster, mount / "cold", "cold", "--release-after", "1s")
    write_files(mount, "never/sub/file", "late/file", "default", "cold/file")

    wait_until(lambda: cluster.get_state(cold / "file")["released"], "the release", EXPIRY_TIMEOUT)
    wait_until(lambda: cluster.get_state(mount / "default")["archived"], "the default archive", EXPIRY_TIMEOUT)
    states = cluster.list_states(never / "sub/file", late / "file", mount / "default")
    assert [(state["archived"], state["released"]) for state in states] == [
        (False, False),
        (False, False),
        (True, False),
    ]

    cluster.run_firn("class", "set", "late", "--archive-after", "0s", mount)
    cluster.run_firn("class", "unapply", never)
    wait_until(lambda: all(state["archived"] for state in cluster.list_states("-r", never, late)), "the archives", 90)
    assert (cold / "file").read_bytes() == b"content"


def test_dry_run_lists_due_files_and_changes_nothing(cluster):
    tree = cluster.mounts[0] / "tree"
    write_files(tree, "old", "sub/new\nline", "keep/old", "open")
    apply_class(cluster, tree / "keep", "keep")
    cluster.run_firn("class", "set", "purge", "--delete-unused-after", "1s", tree)
    cluster.run_firn(
        "class", "set", "cold", "--archive-after", "0s", "--release-after", "0s", "--delete-unused-after", "1h", tree
    )

    def list_actions(name):
        rows = list_objects(cluster, "class", "apply", "--dry-run", name, tree)
        return {os.path.relpath(row["path"], tree): row["action"] for row in rows}

    cluster.run_firn("hsm", "archive", "--wait", tree / "old")
    with (tree / "open").open("rb"):
        wait_until(lambda: list_actions("purge") == {"old": "delete", "sub/new\nline": "delete"}, "the deletions")
        assert list_actions("cold") == {"old": "release", "sub/new\nline": "archive"}
        lines = cluster.run_firn("class", "apply", "-n", "purge", tree).stdout.splitlines()
    assert sorted(lines) == [f"delete   {tree}/old", f"delete   {tree}/sub/new\\nline"]
    assert len(list_files(tree)) == 4
    assert list_objects(cluster, "class", "show", tree)[0]["name"] is None


def test_list_show_and_remove(shared_cluster, directory, run_firn_as):
    tree = apply_class(shared_cluster, directory / "tree", "listed", "--no-archive", "--delete-unused-after", "90d")
    write_files(tree, "sub/file")
    tree = tree.rename(directory / "renamed")
    (row,) = [row for row in list_objects(shared_cluster, "class", "list", directory) if row["name"] == "listed"]
    assert (row["no_archive"], row["release_after_seconds"], row["delete_unused_after_seconds"]) == (
        True,
        None,
        7776000,
    )
    assert [item["path"] for item in row["directories"]] == [str(tree)]
    shown = run_firn_as(OWNER, "class", "show", tree / "sub/file").stdout
    assert shown == f"{tree}/sub/file: listed --no-archive --delete-unused-after 90d\n"

    for arguments in (
        ["set", "listed"],
        ["apply", "listed"],
        ["apply", "-n", "listed"],
        ["unapply"],
        ["remove", "listed"],
        ["list"],
    ):
        result = run_firn_as(OWNER, "class", *arguments, tree)
        assert (result.returncode, "only root" in result.stderr) == (1, True)
    assert "still applied" in shared_cluster.run_firn("class", "remove", "listed", tree, check=False).stderr
    shared_cluster.run_firn("rm", "-r", tree)
    shared_cluster.run_firn("class", "remove", "listed", directory)
    assert "listed" not in shared_cluster.run_firn("class", "list", directory).stdout


@pytest.mark.parametrize(
    ("arguments", "exit_status", "message"),
    [
        ("set a/b", 2, "is not 1 to 64 letters"),
        ("set a --delete-unused-after 6M", 2, "minutes or months"),
        ("set a --delete-unused-after 90", 2, "--delete-unused-after"),
        ("set a --delete-unused-after 0s", 2, "is below 1s"),
        ("set a --release-after 40000d", 2, "too large"),
        ("set a --no-archive --archive-after 1h", 2, "excludes"),
        ("apply a --json", 2, "requires --dry-run"),
        ("apply missing", 1, 'There is no class "missing"'),
        ("apply --dry-run missing", 1, 'There is no class "missing"'),
        ("remove missing", 1, 'There is no class "missing"'),
        ("unapply", 1, "No class is applied"),
    ],
)
def test_bad_input_gets_a_clear_error(shared_cluster, directory, arguments, exit_status, message):
    result = shared_cluster.run_firn("class", *arguments.split(), directory, check=False)
    assert (result.returncode, message in result.stderr) == (exit_status, True), result.stderr


@pytest.mark.parametrize("recovery", ["restore", "accept-history"])
def test_classes_survive_a_recovery_which_restarts_their_periods(cluster, recovery):
    period = 8
    backup = cluster.scratch_directory / "backup"
    scratch = apply_expiry(cluster, period)
    write_files(scratch, "file")
    cluster.run_firn("hsm", "set", "--norelease", scratch / "file")
    write_files(scratch, "marker")
    wait_until(lambda: not (scratch / "marker").exists(), "the marker's expiry", EXPIRY_TIMEOUT)
    run_operator_command(cluster, "backup", "create", backup)
    disks = save_metadata_disks(cluster, "disks")
    cluster.run_firn("class", "unapply", scratch)
    (cluster.mounts[0] / "lost").write_bytes(b"x" * 100000)

    start_time = time.monotonic()
    if recovery == "restore":
        swap_metadata_disks(cluster)
        start_time = time.monotonic()
        run_operator_command(cluster, "backup", "restore", backup)
        cluster.restart_all()
    else:
        accept_metadata_disks(cluster, disks)
    assert list_objects(cluster, "class", "show", scratch)[0]["name"] == "scratch"
    cluster.run_firn("hsm", "clear", "--norelease", scratch / "file")

    wait_until(lambda: not (scratch / "file").exists(), "the expiry", EXPIRY_TIMEOUT)
    assert time.monotonic() - start_time >= period


def run_model(scratch, outside, seed, stop):
    """Uses one file at a time. Whenever it is gone, its last use has started at least PERIOD ago."""
    generator = random.Random(seed)
    expiry_count = 0
    while not stop.is_set():
        directory = scratch / f"{seed}-{expiry_count}"
        use_time = time.monotonic()
        write_files(directory, "sub/file")
        path = directory / "sub/file"
        try:
            while not stop.wait(generator.uniform(0, 2.5 * PERIOD)):
                start_time = time.monotonic()
                use = generator.choice(["open", "hold", "rename", "move out"])
                if use == "rename":
                    path = path.rename(directory / ("file" if path.parent != directory else "sub/file"))
                elif use == "move out":
                    moved = directory.rename(outside / directory.name) / path.relative_to(directory)
                    moved.stat()
                    stop.wait(2 * PERIOD)
                    assert moved.exists(), "expired outside the tree"
                    start_time = time.monotonic()
                    (outside / directory.name).rename(directory)
                else:
                    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb"):
                        stop.wait(2 * PERIOD if use == "hold" else 0)
                        assert path.exists(), "expired while open"
                        start_time = time.monotonic()
                use_time = start_time
        except FileNotFoundError:
            assert time.monotonic() - use_time >= PERIOD, "expired within its period"
            expiry_count += 1


def test_expiry_agrees_with_a_model_under_failovers(cluster):
    scratch = apply_expiry(cluster)
    (cluster.mounts[0] / "outside").mkdir()
    stop = threading.Event()
    mounts = [cluster.mounts[seed % 2] for seed in range(24)]
    models = [
        start_call(run_model, mount / "scratch", mount / "outside", seed, stop) for seed, mount in enumerate(mounts)
    ]
    try:
        for shard in (1, 2, 3):
            leader = wait_until(lambda shard=shard: find_shard_leader(cluster, shard), "a leader")
            cluster.kill(leader)
            wait_for_expiry(scratch)
            cluster.start(leader)
            arguments = ("node", "safe-to-stop", leader.name)
            wait_until(
                lambda arguments=arguments: run_operator_command(cluster, *arguments, check=False).returncode == 0,
                "its catch-up",
                90,
            )
    finally:
        stop.set()
    for model in models:
        model.result()
    wait_until(lambda: not list_files(scratch), "the expiry of all", EXPIRY_TIMEOUT)
    cluster.assert_fsck_passes()
