"""A backup directory on a FUSE file system, to which the kernel passes neither syncfs(2) nor a directory's flock."""

import os
import subprocess

import pytest

from support.marks import requires_root
from support.recovery import run_operator_command
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(mounts=1, shards=1, movers=1)]


def test_each_page_is_synced_before_the_manifest(cluster, directory, tmp_path):
    tracer = ["strace", "--follow-forks", "--decode-fds=path", "--trace=fsync", "--output", tmp_path / "trace"]
    command = [cluster.binary_directory / "firn", "backup", "create", "--config", cluster.directory / "firn.toml"]
    # LeakSanitizer fails in a traced process.
    subprocess.run([*tracer, "--env=LSAN_OPTIONS=detect_leaks=0", *command, directory], check=True)
    earlier_calls, manifest_name, _ = (tmp_path / "trace").read_text().partition("backup-000001")
    pages = list(directory.glob("pages/*/*"))
    assert manifest_name
    assert pages
    assert [page for page in pages if page.name not in earlier_calls] == []


def test_backup_from_another_host_is_refused_while_one_runs(cluster, directories):
    command = [cluster.binary_directory / "firn", "backup", "create", "--config", cluster.directory / "firn.toml"]
    slow_backup = cluster.spawn(*command, "--rate", "1", directories[0])
    wait_until(lambda: list(directories[1].glob("pages/*/*")), "the first page")

    result = run_operator_command(cluster, "backup", "create", directories[1], check=False)

    slow_backup.kill()
    assert (result.returncode, "another `firn backup`" in result.stderr) == (os.EX_TEMPFAIL, True)


def test_backup_into_its_own_cluster_is_refused(cluster):
    result = run_operator_command(cluster, "backup", "create", cluster.mounts[0] / "new/backup", check=False)

    assert (result.returncode, "own file system" in result.stderr) == (1, True)
    assert os.listdir(cluster.mounts[0]) == []


def test_backup_removes_only_its_own_pages(cluster, directory):
    foreign_file, unused_page = directory / "pages/2026/index.html", directory / "pages/ab" / ("ab" * 16)
    for path in (foreign_file, unused_page):
        path.parent.mkdir(parents=True)
        path.touch()

    run_operator_command(cluster, "backup", "create", directory)

    assert (foreign_file.exists(), unused_page.exists()) == (True, False)
