"""The file commands act on what their paths name for the caller, also among bind mounts and symbolic links."""

import json
import os
import subprocess

import pytest

from support.files import write_file
from support.marks import requires_root


@pytest.fixture
def run_with_mounts(shared_cluster):
    """Runs `firn` in a private mount namespace, after `mount` with each list of arguments."""

    def run(mounts, *arguments, cwd=None):
        script = "".join(f"mount {subprocess.list2cmdline(map(str, mount))} && " for mount in mounts) + 'exec "$@"'
        launcher = ["unshare", "--mount", "sh", "-c", script, "sh"]
        return shared_cluster.run_firn(*arguments, check=False, launcher=launcher, cwd=cwd)

    return run


def create_files(root, *names):
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        write_file(root / name, 10)


def list_files(root):
    return sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())


def get_cover(kind, path):
    return ["--bind", "-o", "ro", path, path] if kind == "read_only" else ["-t", "tmpfs", "none", path]


@requires_root
@pytest.mark.parametrize("kind", ["read_only", "tmpfs"])
@pytest.mark.parametrize("target", ["project/run/in put", "project/run/in put/", "project/run", "project"])
def test_removal_keeps_the_files_under_a_mount_point(directories, run_with_mounts, kind, target):
    root = directories[0]
    create_files(root, "project/run/in put/deep/data", "project/run/output")
    result = run_with_mounts([get_cover(kind, root / "project/run/in put")], "rm", "-r", f"{root}/{target}")
    assert result.returncode == 1
    assert "in put" in result.stderr
    others = ["project/run/output"] if "in put" in target else []
    assert list_files(directories[1]) == ["project/run/in put/deep/data", *others]


@requires_root
def test_removal_keeps_a_file_that_is_a_mount_point(directories, run_with_mounts):
    root = directories[0]
    create_files(root, "run/covered", "run/other")
    for target in ("run/covered", "run"):
        assert (
            run_with_mounts([["--bind", "/dev/null", root / "run/covered"]], "rm", "-r", root / target).returncode == 1
        )
    assert list_files(directories[1]) == ["run/covered"]


@requires_root
def test_removal_through_a_bind_mount_keeps_its_mount_points(directories, run_with_mounts, tmp_path):
    root = directories[0]
    names = [f"project/run/{'n' * 200}{index:03}/data" for index in range(100)]
    create_files(root, *names, "project/run/output")
    mounts = [["--bind", root / "project", tmp_path]]
    mounts += [get_cover("tmpfs", (tmp_path / name.removeprefix("project/")).parent) for name in names]
    assert run_with_mounts(mounts, "rm", "-r", "run", cwd=root / "project").returncode == 1
    assert run_with_mounts(mounts, "rm", "-r", tmp_path / "run").returncode == 1
    assert list_files(directories[1]) == names


@requires_root
def test_walks_skip_the_files_that_a_mount_hides(shared_cluster, directory, run_with_mounts):
    create_files(directory, "hidden/data", "visible")
    shared_cluster.run_firn("hsm", "archive", "-r", "--wait", directory)
    for kind in ("read_only", "tmpfs"):
        mounts = [get_cover(kind, directory / "hidden")]
        result = run_with_mounts(mounts, "hsm", "state", "-r", "--json", directory)
        names = ["visible"] if kind == "tmpfs" else ["hidden/data", "visible"]
        assert sorted(json.loads(line)["path"] for line in result.stdout.splitlines()) == [
            f"{directory}/{name}" for name in names
        ]
        assert ("hidden: Skipped" in result.stderr) == (kind == "tmpfs")
        result = run_with_mounts(mounts, "hsm", "release", "-r", directory)
        assert (result.returncode, "hidden: Skipped" in result.stderr) == (0, True)
        assert run_with_mounts(mounts, "hsm", "release", "-r", directory / "hidden").returncode == 1
    assert not shared_cluster.get_state(directory / "hidden/data")["released"]
    result = run_with_mounts([get_cover("read_only", directory / "hidden")], "hsm", "state", "-r", directory / "hidden")
    assert (result.returncode, f"{directory}/hidden/data" in result.stdout) == (0, True)


@requires_root
@pytest.mark.cluster_options(purge_delay="1h")
def test_undelete_follows_the_mounts_of_its_caller(cluster, run_with_mounts):
    root = cluster.mounts[0]
    create_files(root, "protected/data", "source/data", "view/data")
    cluster.run_firn("hsm", "archive", "-r", "--wait", root)
    for path in root.glob("*/data"):
        path.unlink()
    read_only = [get_cover("read_only", root / "protected")]
    assert run_with_mounts(read_only, "undelete", root / "protected/data").returncode == 1
    assert run_with_mounts(read_only, "undelete", "-r", root / "protected").returncode == 1
    assert run_with_mounts([["--bind", root / "source", root / "view"]], "undelete", root / "view/data").returncode == 0
    assert list_files(root) == ["source/data"]
    assert run_with_mounts(read_only, "undelete", "-r", root).returncode == 0
    assert list_files(root) == ["source/data", "view/data"]


@requires_root
def test_read_only_superblock_refuses_changes_through_a_writable_bind_mount(cluster, run_with_mounts, tmp_path):
    root = cluster.mounts[0]
    create_files(root, "results/data")
    mounts = [["--bind", root, tmp_path], ["-i", "-o", "remount,ro", root]]
    for arguments in (
        ("rm", "-r", tmp_path / "results"),
        ("hsm", "archive", tmp_path / "results/data"),
        ("quota", "set", "--user", 1, "--files", 1, tmp_path),
    ):
        result = run_with_mounts(mounts, *arguments)
        assert (result.returncode, "Read-only file system" in result.stderr) == (1, True)
        subprocess.run(["mount", "-i", "-o", "remount,rw", root], check=True)
    assert list_files(cluster.mounts[1]) == ["results/data"]


@requires_root
def test_printed_paths_name_the_file_in_a_bind_mount(shared_cluster, directory, run_with_mounts, tmp_path):
    create_files(directory, "project/results/data", "results/data")
    inside, outside = (os.stat(directory / name).st_ino for name in ("project/results/data", "results/data"))
    bind = ["--bind", directory / "project", tmp_path]
    assert run_with_mounts([bind], "path", inside, tmp_path).stdout == f"{tmp_path}/results/data\n"
    assert run_with_mounts([bind], "path", outside, tmp_path).stdout == f"{directory}/results/data\n"
    result = run_with_mounts([bind, get_cover("tmpfs", shared_cluster.mounts[0])], "path", outside, tmp_path)
    assert (result.returncode, result.stdout) == (1, "")
    result = run_with_mounts([get_cover("tmpfs", directory / "results")], "path", outside, directory)
    assert (result.returncode, result.stdout) == (1, "")


@requires_root
def test_queue_names_the_file_in_a_bind_mount(cluster, run_with_mounts, tmp_path):
    root = cluster.mounts[0]
    create_files(root, "project/data")
    cluster.kill(*cluster.list_processes("mover"))
    cluster.run_firn("hsm", "archive", root / "project/data")
    result = run_with_mounts([["--bind", root / "project", tmp_path]], "hsm", "queue", "--json", tmp_path)
    assert json.loads(result.stdout)["path"] == f"{tmp_path}/data"


@pytest.mark.parametrize(
    "arguments",
    [
        [*(f"latest/{index}/part" for index in range(40)), "latest"],
        ["latest", "latest/0/part"],
        ["links/chain/0/part", "links", "links/chain/1/part"],
        ["links/chain/0/part", "latest", "links/chain/1/part"],
        ["run/0", "run/0/../1"],
        ["run/0/../1", "run/0"],
    ],
    ids=["link_last", "link_first", "directory_of_link", "inner_link", "dot_dot_last", "dot_dot_first"],
)
def test_removal_has_the_result_of_rm_in_the_order_of_its_paths(shared_cluster, directory, tmp_path, arguments):
    for root in (directory, tmp_path):
        create_files(root, *(f"run/{index}/part" for index in range(40)))
        (root / "latest").symlink_to("run")
        (root / "links").mkdir()
        (root / "links/chain").symlink_to("../latest")
    subprocess.run(["rm", "-rf", *arguments], cwd=tmp_path, check=True)
    shared_cluster.run_firn("rm", "-r", *arguments, cwd=directory)
    assert list_files(directory) == list_files(tmp_path)
    assert sorted(os.listdir(directory)) == sorted(os.listdir(tmp_path))
