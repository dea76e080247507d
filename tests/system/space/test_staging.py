"""`firn stage`, and the Slurm recipe that uses it (docs/users/using-firn.md)."""

import base64
import json
import os
import pty
import signal
import subprocess

import pytest

from support.files import KIB, MIB, append_bytes, create_directories, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import find_shard_leader, run_operator_command
from support.slurm import FakeSlurm
from support.users import OTHER_USER, OWNER
from support.waiting import call_within, map_in_parallel, wait_until

# Root may pin 20 MiB.
small_tier = pytest.mark.cluster_options(fast_tier_capacity="40MiB")


def parse_lines(result):
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def get_request(cluster, name):
    (request,) = parse_lines(cluster.run_firn("stage", "status", "--json", name, cluster.mounts[-1]))
    return request


def get_counts(cluster, name):
    request = get_request(cluster, name)
    return request["state"], request["files"], request["resident_files"]


def list_names(cluster):
    return [request["name"] for request in parse_lines(cluster.run_firn("stage", "list", "--json", cluster.mounts[-1]))]


def get_pinned_bytes(cluster):
    return cluster.get_status(-1)["fast_tier"]["pinned_bytes"]


def create_input(root, file_count, size=64 * KIB):
    """Each file has its own directory, so that they are on different shards."""
    root.mkdir()
    paths = [directory / "file" for directory in create_directories(root, file_count)]
    for path in paths:
        write_file(path, size)
    return paths


def import_stubs(cluster, paths):
    run_import(cluster, format_manifest(write_volumes(cluster, dict.fromkeys(paths, b"x" * 16))))


def pause_movers(cluster):
    return cluster.pause(*cluster.list_processes("mover"))


def spawn_firn(cluster, *arguments, **options):
    """A shell's background job, and so each of its descendants, ignores SIGINT."""
    options["preexec_fn"] = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    return cluster.spawn(cluster.binary_directory / "firn", *arguments, **options)


def test_requests_and_pins_of_one_user_are_independent(shared_cluster, directory):
    cluster = shared_cluster
    shared, exclusive, pinned = create_input(directory / "input", 3)
    cluster.archive_and_release(directory)
    with pause_movers(cluster):
        cluster.run_firn("stage", "create", "first", "-r", directory)
        assert get_counts(cluster, "first") == ("staging", 3, 0)
    cluster.run_firn("stage", "create", "second", "--wait", shared)
    cluster.run_firn("stage", "wait", "first", directory)
    assert get_counts(cluster, "first") == ("ready", 3, 3)

    cluster.run_firn("hsm", "unpin", "-r", directory)
    refusal = cluster.run_firn("hsm", "release", exclusive, check=False)
    assert (refusal.returncode, "staging request" in refusal.stderr) == (1, True)
    cluster.run_firn("hsm", "restore", "--pin", "1h", pinned)
    cluster.run_firn("stage", "release", "first", directory)
    assert ["pins" in state for state in cluster.list_states(shared, exclusive, pinned)] == [True, False, True]
    assert get_counts(cluster, "second") == ("ready", 1, 1)

    cluster.run_firn("stage", "create", "brief", "--for", "3s", shared, exclusive)
    wait_until(lambda: "pins" not in cluster.get_state(exclusive) and "brief" not in list_names(cluster), "the expiry")
    assert cluster.run_firn("hsm", "release", shared, check=False).returncode == 1
    cluster.run_firn("stage", "release", "second", directory)
    cluster.run_firn("hsm", "release", "-r", directory)


def test_request_follows_its_files(shared_cluster, directory):
    cluster = shared_cluster
    deleted, renamed, rewritten, linked, replaced = create_input(directory / "input", 5)
    os.link(linked, deleted.with_name("link"))
    (directory / "empty").touch()
    cluster.archive_and_release(directory)
    with pause_movers(cluster):
        cluster.run_firn("stage", "create", "changes", "-r", directory, linked)
        assert get_request(cluster, "changes")["files"] == 6
        deleted.unlink()
        linked.unlink()
        renamed = renamed.rename(directory / "renamed")
        write_file(rewritten, 128 * KIB)
        write_file(directory / "new", KIB)
        (directory / "new").rename(replaced)
    cluster.run_firn("stage", "wait", "changes", directory)
    request = get_request(cluster, "changes")
    fields = ("state", "files", "resident_files", "deleted_files", "bytes", "resident_bytes")
    assert tuple(map(request.get, fields)) == ("ready", 4, 4, 2, 256 * KIB, 256 * KIB)
    assert all("pins" in state for state in cluster.list_states(renamed, rewritten, deleted.with_name("link")))
    cluster.run_firn("undelete", deleted)
    assert "pins" not in cluster.get_state(deleted)
    cluster.assert_fsck_passes()
    cluster.run_firn("stage", "release", "changes", directory)
    assert not any("pins" in state for state in cluster.list_states("-r", directory))


def test_cancelled_restore_fails_the_request_until_it_is_repeated(shared_cluster, directory):
    cluster = shared_cluster
    paths = create_input(directory / "input", 2)
    cluster.archive_and_release(directory)
    with pause_movers(cluster):
        cluster.run_firn("stage", "create", "cancelled", *paths)
        cluster.run_firn("hsm", "cancel", paths[0])
        result = cluster.run_firn("stage", "wait", "cancelled", directory, check=False)
        assert (result.returncode, str(paths[0].stat().st_ino) in result.stderr) == (1, True)
        assert get_counts(cluster, "cancelled") == ("failed", 2, 0)
    cluster.run_firn("hsm", "restore", paths[0])
    cluster.run_firn("stage", "wait", "cancelled", directory)
    cluster.run_firn("stage", "release", "cancelled", directory)


@requires_root
def test_users_reach_only_their_own_requests(shared_cluster, directory, run_firn_as):
    cluster = shared_cluster
    public, private = create_input(directory / "input", 2)
    private.chmod(0o600)
    refusal = run_firn_as(OWNER, "stage", "create", "job", "-r", directory)
    assert (refusal.returncode, f"{private}: Permission denied" in refusal.stderr) == (1, True)
    assert "pins" not in cluster.get_state(public)

    assert run_firn_as(OWNER, "stage", "create", "job", public).returncode == 0
    assert get_request(cluster, "job")["uid"] == OWNER.uid
    assert parse_lines(run_firn_as(OTHER_USER, "stage", "list", "--json", directory)) == []
    for verb in ("status", "wait", "release"):
        assert "No such staging request" in run_firn_as(OTHER_USER, "stage", verb, "job", directory).stderr
        assert "Only root" in run_firn_as(OTHER_USER, "stage", verb, "--user", str(OWNER.uid), "job", directory).stderr

    assert run_firn_as(OTHER_USER, "stage", "create", "job", public).returncode == 0
    assert "--user" in cluster.run_firn("stage", "release", "job", directory, check=False).stderr
    cluster.run_firn("stage", "release", "--user", OWNER.uid, "job", directory)
    assert [pin["uid"] for pin in cluster.get_state(public)["pins"]] == [OTHER_USER.uid]
    assert run_firn_as(OTHER_USER, "stage", "release", "job", directory).returncode == 0


def test_names_stay_text(shared_cluster, directory):
    cluster = shared_cluster
    name = b"caf\xe9/\n\x1b[2J"
    cluster.run_firn("stage", "create", os.fsdecode(name), "-r", directory)
    request = get_request(cluster, os.fsdecode(name))
    assert (base64.b64decode(request["name_base64"]), request["state"], request["files"]) == (name, "ready", 0)
    duplicate = cluster.run_firn("stage", "create", os.fsdecode(name), "-r", directory, check=False)
    assert (duplicate.returncode, "exists" in duplicate.stderr) == (1, True)
    for output in (cluster.run_firn("stage", "list", directory).stdout, duplicate.stderr):
        assert request["name"] in output
        assert "\x1b" not in output
    cluster.run_firn("stage", "release", os.fsdecode(name), directory)


def test_bad_input_is_explained_and_stages_nothing(shared_cluster, directories):
    cluster = shared_cluster
    directory = directories[0]
    (path,) = create_input(directory / "input", 1)
    for arguments, exit_status, message in [
        (("create", "", path), 2, "NAME has 0 bytes"),
        (("create", "x" * 256, path), 2, "NAME has 256 bytes"),
        (("create", "bad"), 2, "at least one PATH"),
        (("create", "bad", "--for", "31d", path), 2, "between 1s and 30d"),
        (("create", "bad", "--for", "soon", path), 2, "--for"),
        (("create", "bad", "--files-from", os.devnull), 2, "empty"),
        (("create", "bad", "-r", *directories), 2, "one mount"),
        (("create", "bad", path, directory / "missing"), 1, "missing: No such file"),
        (("create", "bad", path, directory), 1, "Is a directory"),
        (("create", "bad", path, os.devnull), 1, "Not inside a Firn mount"),
        (("status", "bad", directory), 1, "No such staging request"),
        (("release", "bad", directory), 1, "No such staging request"),
        (("release", "--force", "bad", directory), 0, ""),
        (("list", "--user", "no such user", directory), 2, "no user has the name"),
    ]:
        result = cluster.run_firn("stage", *arguments, check=False)
        assert (result.returncode, message in result.stderr) == (exit_status, True), (arguments, result.stderr)
    assert "pins" not in cluster.get_state(path)
    for verb in ("create", "status", "list", "wait", "release"):
        assert f"Example:\n  firn stage {verb} " in cluster.run_firn("stage", verb, "--help").stdout


def test_interrupted_wait_shows_progress_and_ends_its_restores(shared_cluster, directory):
    cluster = shared_cluster
    paths = create_input(directory / "input", 2)
    cluster.archive_and_release(directory)
    terminal, child_terminal = pty.openpty()
    with pause_movers(cluster):
        command = spawn_firn(cluster, "stage", "create", "interrupted", "--wait", *paths, stderr=child_terminal)
        cluster.wait_until_restoring(*paths)
        wait_until(lambda: b"0/2" in call_within(30, os.read, terminal, 4096), "the progress bar")
        command.send_signal(signal.SIGINT)
        assert command.wait(30) == -signal.SIGINT
        wait_until(lambda: all(state["action"] == "none" for state in cluster.list_states(*paths)), "the cancellation")
    os.close(terminal)
    os.close(child_terminal)
    assert "interrupted" not in list_names(cluster)
    assert not any("pins" in state for state in cluster.list_states(*paths))


def test_wait_that_a_takeover_ends_can_be_continued(shared_cluster, directory):
    cluster = shared_cluster
    cluster.archive_and_release(*create_input(directory / "input", 2))
    with pause_movers(cluster):
        arguments = ("stage", "create", "continued", "-r", "--wait", directory)
        command = spawn_firn(cluster, *arguments, stderr=subprocess.PIPE, text=True)
        wait_until(lambda: "continued" in list_names(cluster), "the request")
        cluster.reload_mount(cluster.mounts[0])
        assert ("firn stage wait" in command.communicate(timeout=60)[1], command.returncode) == (True, os.EX_TEMPFAIL)
    cluster.run_firn("stage", "wait", "continued", directory)
    assert get_counts(cluster, "continued") == ("ready", 2, 2)
    cluster.run_firn("stage", "release", "continued", directory)


@small_tier
def test_request_is_refused_whole_and_outlasts_a_full_tier(cluster):
    roots = [cluster.mounts[0] / name for name in ("a", "b")]
    inputs = [create_input(root, 12, MIB) for root in roots]
    cluster.archive_and_release(*roots)
    refusal = cluster.run_firn("stage", "create", "both", "-r", *roots, check=False)
    assert (refusal.returncode, "24 files of 24.0 MiB do not fit" in refusal.stderr) == (1, True)
    assert (get_pinned_bytes(cluster), cluster.wait_until_idle()["restores_completed"]) == (0, 0)

    def create_request(index):
        name = roots[index].name
        return cluster.run_firn("stage", "create", name, "-r", "--wait", cluster.mounts[index] / name, check=False)

    exit_statuses = [result.returncode for result in map_in_parallel(create_request, range(2))]
    assert sorted(exit_statuses) == [0, 1]
    (name,) = list_names(cluster)
    assert get_pinned_bytes(cluster) == 12 * MIB
    # The same files need no further space.
    cluster.run_firn("stage", "create", "same", "-r", cluster.mounts[0] / name)
    cluster.run_firn("stage", "release", name, cluster.mounts[0])

    other_root = cluster.mounts[0] / "other"
    create_input(other_root, 24, MIB)
    wait_until(lambda: any(state["released"] for state in cluster.list_states("-r", other_root)), "the policy", 120)
    assert not any(state["released"] for state in cluster.list_states(*inputs[exit_statuses.index(0)]))


@requires_root
@small_tier
def test_file_that_grows_beyond_the_limit_fails_the_request(cluster, run_firn_as):
    (path,) = create_input(cluster.mounts[0] / "input", 1, 8 * MIB)
    assert run_firn_as(OWNER, "stage", "create", "grown", path).returncode == 0
    append_bytes(path, bytes(4 * MIB))
    wait_until(lambda: get_counts(cluster, "grown") == ("failed", 1, 0), "the end of the pin")
    assert "no longer pinned" in get_request(cluster, "grown")["error"]


def test_large_request_in_a_split_directory_survives_crashes(cluster, is_full_size):
    file_count = 200_000 if is_full_size else 6000
    root = cluster.mounts[0] / "input"
    root.mkdir()
    cluster.run_firn("directory", "split", root)
    import_stubs(cluster, [f"input/{index}" for index in range(file_count)])
    with pause_movers(cluster):
        command = spawn_firn(cluster, "stage", "create", "killed", "-r", root)
        wait_until(lambda: get_pinned_bytes(cluster) > 0, "the first pin", 120, interval=0)
        mount = cluster.get_process("mount-0")
        cluster.kill(mount)
        command.wait(30)
        # The mount may have committed the request.
        if "killed" in list_names(cluster):
            assert get_counts(cluster, "killed") == ("staging", file_count, 0)
            cluster.run_firn("stage", "release", "killed", cluster.mounts[1])
        wait_until(lambda: get_pinned_bytes(cluster) == 0, "the removal of the pins", 120)
        cluster.start(mount)
        cluster.run_firn("stage", "create", "large", "-r", root)
        (total,) = parse_lines(cluster.run_firn("hsm", "queue", "--summary", "--json", root))
        assert (total["action"], total["requests"], total["bytes"]) == ("restore", file_count, 16 * file_count)
    command = spawn_firn(cluster, "stage", "wait", "large", root)
    cluster.kill(find_shard_leader(cluster, 1) or cluster.find_leader())
    assert command.wait(600) == 0
    cluster.kill_all()
    cluster.start_all()
    assert get_counts(cluster, "large") == ("ready", file_count, file_count)
    cluster.run_firn("stage", "release", "large", root)
    wait_until(lambda: get_pinned_bytes(cluster) == 0, "the removal of the pins")


@requires_root
@pytest.mark.cluster_options(mounts=1)
def test_restored_backup_has_its_requests(cluster):
    root = cluster.mounts[0] / "input"
    create_input(root, 4)
    cluster.archive_and_release(root)
    backup = cluster.scratch_directory / "backup"
    with pause_movers(cluster):
        cluster.run_firn("stage", "create", "kept", "-r", root)
        run_operator_command(cluster, "backup", "create", backup)
        cluster.run_firn("stage", "create", "lost", "-r", root)
    servers = cluster.list_processes("meta")
    cluster.kill(*servers)
    for server in servers:
        cluster.wipe(server)
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    run_operator_command(cluster, "backup", "restore", backup)
    cluster.start_all()
    assert list_names(cluster) == ["kept"]
    cluster.run_firn("stage", "wait", "kept", root)
    assert get_counts(cluster, "kept") == ("ready", 4, 4)
    cluster.assert_fsck_passes()
    cluster.run_firn("stage", "release", "kept", root)
    assert get_pinned_bytes(cluster) == 0


@pytest.mark.cluster_options(feature_level=1, mounts=1)
def test_requests_need_their_feature_level_and_keep_earlier_pins(cluster):
    (path,) = create_input(cluster.mounts[0] / "input", 1)
    cluster.run_firn("hsm", "restore", "--pin", "1d", path)
    refusal = cluster.run_firn("stage", "create", "job", path, check=False)
    assert (refusal.returncode, "firn upgrade finalize" in refusal.stderr) == (1, True)
    cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
    cluster.run_firn("stage", "create", "job", path)
    cluster.run_firn("stage", "release", "job", cluster.mounts[0])
    assert get_pinned_bytes(cluster) == 64 * KIB


@requires_root
def test_queue_has_filters_and_a_summary(shared_cluster, directory, run_firn_as):
    cluster = shared_cluster
    *released, resident = create_input(directory / "input", 4)
    cluster.archive_and_release(*released)
    cluster.wait_until_idle()

    def list_queue(*arguments, fields=("path", "position")):
        lines = parse_lines(cluster.run_firn("hsm", "queue", "--json", *arguments, directory))
        return [tuple(map(line.get, fields)) for line in lines]

    with pause_movers(cluster):
        cluster.run_firn("hsm", "archive", resident)
        cluster.run_firn("stage", "create", "queued", *released[:2])
        assert run_firn_as(OWNER, "hsm", "restore", released[2]).returncode == 0
        wait_until(lambda: len(list_queue("--status", "queued")) == 4, "the admission of the restores")
        assert list_queue("--user", OWNER.uid, fields=["path"]) == [(str(released[2]),)]
        assert list_queue("--action", "ARCHIVE") == [(str(resident), 4)]
        assert list_queue("--status", "running") == list_queue("--volume", 1) == []
        volume = cluster.get_state(released[0])["volume"]
        assert (str(released[0]),) in list_queue("--volume", volume, fields=["path"])
        assert list_queue("--summary", fields=("uid", "action", "requests", "bytes")) == [
            (0, "archive", 1, 64 * KIB),
            (0, "restore", 2, 128 * KIB),
            (OWNER.uid, "restore", 1, 64 * KIB),
        ]
        own_totals = parse_lines(run_firn_as(OWNER, "hsm", "queue", "--summary", "--json", directory))
        assert [total["uid"] for total in own_totals] == [OWNER.uid]
    for option, value in [("--user", "no such user"), ("--action", "copy"), ("--status", "done"), ("--volume", "-1")]:
        result = cluster.run_firn("hsm", "queue", f"{option}={value}", directory, check=False)
        assert (result.returncode, option in result.stderr) == (2, True)
    cluster.run_firn("stage", "release", "queued", directory)


@pytest.mark.parametrize("restore_fails", [False, True])
def test_slurm_job_is_held_until_its_input_is_ready(shared_cluster, directory, tmp_path, restore_fails):
    cluster = shared_cluster
    root = directory / "it's $input"
    create_input(root, 2)
    cluster.archive_and_release(root)
    slurm = FakeSlurm(cluster, tmp_path)
    with pause_movers(cluster):
        assert slurm.submit_job(root).stdout == "1\n"
        waiting_job = slurm.start_job(3)
        assert get_counts(cluster, "slurm-1") == ("staging", 2, 0)
        main_call, release_call, _ = slurm.list_calls()
        assert main_call == "sbatch --parsable --hold --nodes=64 model.sh"
        assert "--dependency=afterany:1" in release_call
        if restore_fails:
            cluster.run_firn("hsm", "cancel", "-r", root)
    assert waiting_job.wait(60) == int(restore_fails)
    assert slurm.list_calls()[3:] == ["scancel 1" if restore_fails else "scontrol release 1"]
    assert get_request(cluster, "slurm-1")["state"] == ("failed" if restore_fails else "ready")
    assert slurm.start_job(2).wait(60) == 0
    assert "slurm-1" not in list_names(cluster)


def test_slurm_job_is_cancelled_if_its_request_is_refused(shared_cluster, directory, tmp_path):
    slurm = FakeSlurm(shared_cluster, tmp_path)
    result = slurm.submit_job(directory, directory / "missing")
    assert (result.returncode, result.stdout) == (1, "")
    assert slurm.list_calls()[1:] == ["scancel 1"]
