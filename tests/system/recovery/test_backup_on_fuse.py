"""A backup directory on a FUSE file system, to which the kernel does not pass syncfs(2)."""

import subprocess

import pytest

from support.marks import requires_root


@requires_root
@pytest.mark.cluster_options(mounts=1)
def test_each_page_is_synced_before_the_manifest(cluster, tmp_path):
    directory = cluster.mounts[0] / "backup"
    tracer = ["strace", "--follow-forks", "--decode-fds=path", "--trace=fsync", "--output", tmp_path / "trace"]
    command = [cluster.binary_directory / "firn", "backup", "create", "--config", cluster.directory / "firn.toml"]
    # LeakSanitizer fails in a traced process.
    subprocess.run([*tracer, "--env=LSAN_OPTIONS=detect_leaks=0", *command, directory], check=True)
    earlier_calls, manifest_name, _ = (tmp_path / "trace").read_text().partition("backup-000001")
    pages = list(directory.glob("pages/*/*"))
    assert manifest_name
    assert pages
    assert [page for page in pages if page.name not in earlier_calls] == []
