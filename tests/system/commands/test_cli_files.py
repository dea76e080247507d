"""Paths, path lists, output and exit statuses of `firn hsm` and `firn rm`."""

import base64
import os
import pty
import signal
import subprocess

import pytest

from support.files import create_tree
from support.marks import requires_root
from support.users import OWNER
from support.waiting import call_within, start_call, wait_until

pytestmark = pytest.mark.xdist_group("cli_files")


def create_files(directory, *names):
    paths = [directory / name for name in names]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("content")
    return paths


def list_tree(directory):
    return sorted(map(str, directory.rglob("*")))


def list_paths(cluster, *arguments):
    return [state["path"] for state in cluster.list_states(*arguments)]


def test_state_has_the_documented_fields_in_the_order_of_the_arguments(shared_cluster, directory):
    paths = create_files(directory, "z/2", "a/1", "z/1")
    shared_cluster.archive_and_release(paths[0])
    states = shared_cluster.list_states(*paths)
    assert [state["path"] for state in states] == list(map(str, paths))
    expected = {"size": 7, "archived": True, "released": True, "dirty": False, "action": "none"}
    assert expected.items() <= states[0].items()
    assert len({state["fid"] for state in states}) == 3
    assert "released,archived" in shared_cluster.run_firn("hsm", "state", paths[0]).stdout


def test_recursion_covers_large_directories_and_skips_other_file_types(shared_cluster, directories):
    paths = create_tree(directories, "tree", file_count=3000, file_size=0, files_per_directory=700)
    (directories[0] / "tree/link").symlink_to("model0")
    os.mkfifo(directories[0] / "tree/fifo")
    expected = sorted(str(directories[0] / path) for path in paths)
    assert sorted(list_paths(shared_cluster, "-r", directories[0])) == expected
    assert list_paths(shared_cluster, *expected) == expected


@pytest.mark.parametrize("argument", [".", "./", "../sub", "../sub/", "file", "../../{name}/sub/../sub"])
def test_relative_paths(shared_cluster, directory, argument):
    create_files(directory, "sub/file")
    result = shared_cluster.run_firn("hsm", "state", "-r", argument.format(name=directory.name), cwd=directory / "sub")
    (line,) = result.stdout.splitlines()
    assert line.endswith("file")


def test_named_symlinks_and_the_mount_root_are_followed(shared_cluster, directory, tmp_path):
    (path,) = create_files(directory, "file")
    (directory / "inside").symlink_to("file")
    (tmp_path / "outside").symlink_to(directory)
    assert shared_cluster.get_state(directory / "inside")["fid"] == shared_cluster.get_state(path)["fid"]
    assert list_paths(shared_cluster, "-r", tmp_path / "outside") == [str(tmp_path / "outside/file")]
    assert str(path) in list_paths(shared_cluster, "-r", shared_cluster.mounts[0])


def test_symlinks_in_a_tree_are_counted_or_followed(shared_cluster, directory):
    paths = create_files(directory, "data/file", "data/sub/file")
    shared_cluster.archive_and_release(directory / "data")
    (directory / "links").mkdir()
    for name, target in {"file": "../data/file", "sub": "../data/sub", "loop": "."}.items():
        (directory / "links" / name).symlink_to(target)
    result = shared_cluster.run_firn("hsm", "restore", "-r", "--wait", directory / "links")
    assert "symbolic links skipped: 3; -L follows them" in result.stderr
    assert all(shared_cluster.get_state(path)["released"] for path in paths)
    assert shared_cluster.run_firn("hsm", "restore", "-rL", "--wait", directory / "links").stderr == ""
    assert not any(shared_cluster.get_state(path)["released"] for path in paths)


def test_each_bad_path_is_named_and_the_others_are_processed(shared_cluster, directory, tmp_path):
    (good,) = create_files(directory, "good")
    (local,) = create_files(tmp_path, "local")
    (directory / "dangling").symlink_to("missing")
    os.mkfifo(directory / "fifo")
    names = ["missing", "missing/file", "good/file", "dangling", "fifo", "n" * 256]
    bad_paths = [*(directory / name for name in names), directory, local, f"{good}/"]
    result = shared_cluster.run_firn("hsm", "archive", "--wait", *bad_paths, good, check=False)
    assert result.returncode == 1
    assert sorted(line.split(": ")[1] for line in result.stderr.splitlines()) == sorted(map(str, bad_paths))
    assert shared_cluster.get_state(good)["archived"]


@pytest.mark.parametrize(
    "arguments", [[], ["hsm"], ["hsm", "archve", "x"], ["hsm", "state"], ["hsm", "release", "--wait", "x"], ["status"]]
)
def test_usage_errors_exit_with_2(shared_cluster, arguments):
    result = shared_cluster.run_firn(*arguments, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert result.stderr


@pytest.mark.parametrize("name", ["[a,b]", "[]", "++", "%%", "{}", "data", "status", "-r", "--"])
def test_rm_takes_every_name_literally(shared_cluster, directory, name):
    create_files(directory, "a", "b", "first", name)
    separator = ["--"] if name.startswith("-") else []
    shared_cluster.run_firn("rm", "first", *separator, name, cwd=directory)
    assert sorted(os.listdir(directory)) == ["a", "b"]
    create_files(directory, name)
    shared_cluster.run_firn("rm", *separator, name, cwd=directory)
    assert sorted(os.listdir(directory)) == ["a", "b"]


def test_names_that_are_not_text_stay_distinct(shared_cluster, directory):
    names = [b"a\xff", b"a\\377", b"line\nbreak", "é".encode(), b"\x1b[2J"]
    paths = create_files(directory, *map(os.fsdecode, names))
    decoded = [
        base64.b64decode(state["path_base64"]) if "path_base64" in state else state["path"].encode()
        for state in shared_cluster.list_states(*paths)
    ]
    assert decoded == list(map(bytes, paths))
    lines = shared_cluster.run_firn("hsm", "state", *paths).stdout.splitlines()
    assert len(set(lines)) == len(names)
    assert all(line.isprintable() for line in lines)


@pytest.mark.parametrize(
    ("content", "options"),
    [
        ("a\nb c\n", []),
        ("a\nb c", []),
        ("\ufeffa\r\n\r\n  \r\nb c\r\n", []),
        ("a\0b c\0", ["-0"]),
        ("a\0b c", ["-0"]),
    ],
)
def test_path_list_variants_give_the_same_paths(shared_cluster, directory, content, options):
    create_files(directory, "a", "b c")
    result = shared_cluster.run_firn("hsm", "state", *options, "--files-from", "-", input=content, cwd=directory)
    assert [line.split("  ")[-1] for line in result.stdout.splitlines()] == ["a", "b c"]


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        (b"a\nb\0c\0", [], "use -0"),
        ("a\nb\n".encode("utf-16"), [], "UTF-16"),
        (b"a \n", [], "trailing spaces"),
        (b'"a"\r\n', [], "quotes"),
        (b"path;size\na;1\n", [], "one path a line"),
        (b"a\rb\r", [], "carriage return"),
        (b"a\nb\n", ["-0"], "ends with a newline"),
    ],
)
def test_ambiguous_path_list_is_refused_and_changes_nothing(shared_cluster, directory, content, options, cause):
    create_files(directory, "a")
    (directory / "list").write_bytes(content)
    result = shared_cluster.run_firn("rm", *options, "--files-from", "list", cwd=directory, check=False)
    assert result.returncode == 2
    assert cause in result.stderr
    assert (directory / "a").exists()


def test_rm_removes_a_tree_on_every_mount_and_follows_no_symlink(shared_cluster, directories):
    directory = directories[0]
    create_tree(directories, "tree", file_count=2000, file_size=0, files_per_directory=300)
    kept, _ = create_files(directory, "kept/file", "tree/" + "deep/" * 100 + "file")
    (directory / "tree/link").symlink_to(kept.parent)
    (directory / "link").symlink_to(kept.parent)
    os.link(kept, directory / "tree/hard_link")
    assert all(len(list_tree(view)) > 2000 for view in directories)

    shared_cluster.run_firn("rm", "-r", *(directory / name for name in ["tree/", "link", "missing", "missing/file"]))
    for view in directories:
        assert list_tree(view) == [str(view / "kept"), str(view / "kept/file")]
        assert not (view / "tree/model0").exists()
        assert (view / "kept/file").stat().st_nlink == 1


def test_rm_reports_listed_paths_that_do_not_exist(shared_cluster, directory, tmp_path):
    create_files(directory, "tas.nc", "pr.nc")
    (tmp_path / "list").write_text(f"pr.nc\nTAS.nc\nmissing/file\n{tmp_path}/missing\n")
    command = ("rm", "--files-from", tmp_path / "list")
    assert "3 of 4 paths did not exist, first TAS.nc" in shared_cluster.run_firn(*command, cwd=directory).stderr
    assert shared_cluster.run_firn(*command, "-f", cwd=directory).stderr == ""
    assert os.listdir(directory) == ["tas.nc"]


def test_rm_dry_run_lists_everything_and_removes_nothing(shared_cluster, directory):
    create_files(directory, "tree/a", "tree/sub/b")
    entries = list_tree(directory)
    result = shared_cluster.run_firn("rm", "-r", "--dry-run", directory / "tree")
    assert sorted(result.stdout.splitlines()) == entries == list_tree(directory)


def test_rm_refuses_dangerous_paths(shared_cluster, directory, tmp_path):
    create_files(directory, "sub/file")
    (local,) = create_files(tmp_path, "local")
    (directory / "link").symlink_to("sub")
    entries = list_tree(directory)
    for path in [shared_cluster.mounts[0], f"{shared_cluster.mounts[0]}/", ".", "sub/..", "sub/./", "link/", local]:
        result = shared_cluster.run_firn("rm", "-r", path, cwd=directory, check=False)
        assert result.returncode == 1
        assert f" {path}: " in result.stderr
    assert shared_cluster.run_firn("rm", directory / "sub", check=False).returncode == 1
    assert list_tree(directory) == entries
    assert local.exists()


def test_concurrent_removals_and_walks_of_one_tree_succeed(shared_cluster, directories):
    create_tree(directories, "tree", file_count=4000, file_size=0, files_per_directory=20)
    calls = [start_call(shared_cluster.run_firn, "hsm", verb, "-r", directories[0]) for verb in ["state", "archive"]]
    calls += [start_call(shared_cluster.run_firn, "rm", "-r", view / "tree") for view in directories]
    for call in calls:
        call.result(timeout=60)
    assert os.listdir(directories[0]) == []


@requires_root
def test_commands_have_the_permissions_of_their_user(shared_cluster, directory, run_firn_as):
    own_file, protected = create_files(directory, "search_only/file", "tree/protected/file")
    create_files(directory, "tree/own")
    (directory / "tree/unreadable").mkdir(mode=0)
    for path in [own_file, directory / "tree"]:
        os.chown(path, OWNER.uid, OWNER.gid)
    own_file.parent.chmod(0o711)

    assert run_firn_as(OWNER, "hsm", "archive", "--wait", own_file).returncode == 0
    assert run_firn_as(OWNER, "hsm", "state", "-r", own_file.parent).returncode == 1
    assert run_firn_as(OWNER, "status", directory).returncode == 0
    assert "only root" in run_firn_as(OWNER, "fsck", directory).stderr

    result = run_firn_as(OWNER, "rm", "-r", directory / "tree")
    assert (result.returncode, result.stderr) == (1, f"firn: {protected}: Permission denied\n")
    assert list_tree(directory / "tree") == [str(protected.parent), str(protected)]


def start_waiting_restore(cluster, paths, **subprocess_options):
    firn = cluster.binary_directory / "firn"
    command = cluster.spawn(firn, "hsm", "restore", "--wait", *paths, **subprocess_options)
    wait_until(lambda: all(state["action"] == "restore" for state in cluster.list_states(*paths)), "queued restores")
    return command


def test_wait_ignores_a_deleted_file_and_names_a_cancelled_one(cluster):
    deleted, cancelled, restored = paths = create_files(cluster.mounts[0], "deleted", "cancelled", "restored")
    cluster.archive_and_release(*paths)
    with cluster.pause_archive():
        succeeding = start_waiting_restore(cluster, [deleted, restored])
        failing = start_waiting_restore(cluster, [cancelled], stderr=subprocess.PIPE, text=True)
        deleted.unlink()
        cluster.run_firn("hsm", "cancel", cancelled)
        assert failing.communicate(timeout=10)[1] == f"firn: {cancelled}: Operation canceled\n"
        assert (failing.returncode, succeeding.poll()) == (1, None)
    assert succeeding.wait(30) == 0
    assert not cluster.get_state(restored)["released"]


def restore_default_interrupt():
    """A shell's background job, and so each of its descendants, ignores SIGINT."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def test_wait_shows_progress_on_a_terminal_and_can_be_interrupted(cluster):
    paths = create_files(cluster.mounts[0], "a", "b")
    cluster.archive_and_release(*paths)
    terminal, child_terminal = pty.openpty()
    with cluster.pause_archive():
        command = start_waiting_restore(cluster, paths, stderr=child_terminal, preexec_fn=restore_default_interrupt)
        assert b"0/2" in call_within(10, os.read, terminal, 1024)
        command.send_signal(signal.SIGINT)
        assert command.wait(2) == -signal.SIGINT
    os.close(terminal)
    os.close(child_terminal)
    assert cluster.wait_until_idle()["restores_completed"] == 2


def test_dead_mount_means_retry_later(cluster):
    paths = create_files(cluster.mounts[0], "file")
    cluster.archive_and_release(*paths)
    with cluster.pause_archive():
        command = start_waiting_restore(cluster, paths)
        cluster.kill(cluster.get_process("mount-0"))
        assert command.wait(5) == 75
    assert cluster.run_firn("rm", "-r", *paths, check=False).returncode == 75


def test_undelete_in_a_working_directory_on_a_dead_mount_means_retry_later(cluster):
    (cluster.mounts[0] / "directory").mkdir()
    shell = cluster.spawn(
        *("sh", "-c", 'read -r _; exec "$0" undelete file', cluster.binary_directory / "firn"),
        cwd=cluster.mounts[0] / "directory",
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    # This unhashes the dentry, as does a revalidation that the mount's death interrupts.
    (cluster.mounts[0] / "directory").rmdir()
    cluster.kill(cluster.get_process("mount-0"))

    _, errors = shell.communicate("\n", timeout=30)

    assert shell.returncode == 75
    assert "firn: file: The process of the mount has ended" in errors


def test_deepest_allowed_walk_can_be_killed_and_a_deeper_one_is_refused(cluster):
    max_depth = 8192
    descriptor = os.open(cluster.mounts[0], os.O_RDONLY)
    for _ in range(max_depth + 1):
        os.mkdir("d", dir_fd=descriptor)
        parent, descriptor = descriptor, os.open("d", os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)
    top = cluster.mounts[0] / "d"

    # The first line names the deepest directory, and the full pipe then stops the walk near it.
    command = cluster.spawn(cluster.binary_directory / "firn", "rm", "-rn", top / "d", stdout=subprocess.PIPE)
    assert command.stdout.readline() == bytes(top) + b"/d" * max_depth + b"\n"
    command.kill()
    assert f"More than {max_depth} levels" in cluster.run_firn("rm", "-r", top, check=False).stderr
