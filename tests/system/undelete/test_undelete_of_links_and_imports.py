"""Undelete beside projects and repeated imports."""

import errno
import os

import pytest

from support.errors import get_errno
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]


@pytest.mark.parametrize("has_project", [False, True])
def test_link_outside_the_project_of_its_file_comes_back(cluster, has_project):
    mount = cluster.mounts[0]
    path, link = mount / "project" / "file", mount / "link"
    path.parent.mkdir()
    path.write_bytes(b"content")
    os.link(path, link)
    if has_project:
        cluster.run_firn("quota", "set", "--project", path.parent, "--bytes", "1KiB", mount)
    link.unlink()
    cluster.run_firn("undelete", link)
    assert link.samefile(path)
    assert get_errno(os.truncate, link, 100_000) == (errno.EDQUOT if has_project else 0)


def test_only_link_in_a_project_comes_back(cluster):
    path, link = cluster.mounts[0] / "file", cluster.mounts[0] / "project/link"
    link.parent.mkdir()
    path.touch()
    os.link(path, link)
    set_project = ("quota", "set", "--project", link.parent, cluster.mounts[0])
    cluster.run_firn(*set_project)
    link.unlink()
    cluster.run_firn(*set_project)  # Waits until the file has left the project.
    cluster.run_firn("undelete", link)
    assert link.samefile(path)


def test_only_link_in_a_project_must_fit_its_quota(cluster):
    mount = cluster.mounts[0]
    path, link = mount / "file", mount / "project/link"
    link.parent.mkdir()
    path.write_bytes(bytes(10_000))
    os.link(path, link)

    def set_limit(size):
        cluster.run_firn("quota", "set", "--project", link.parent, "--bytes", size, mount)

    set_limit("1KiB")
    link.unlink()
    set_limit("1KiB")
    assert "quota" in cluster.run_firn("undelete", link, check=False).stderr
    assert not link.exists()
    set_limit("16KiB")
    assert get_errno(os.link, path, link) == errno.EXDEV
    cluster.run_firn("undelete", link)
    set_limit("16KiB")  # Waits until the file has joined the project.
    assert get_errno(os.truncate, path, 100_000) == errno.EDQUOT


@pytest.mark.parametrize("is_undeleted", [False, True])
def test_repeated_import_catalogues_no_further_copy(cluster, is_undeleted):
    manifest = format_manifest(write_volumes(cluster, {"file": b"content"}))
    run_import(cluster, manifest)
    if is_undeleted:
        (cluster.mounts[0] / "file").unlink()
        cluster.run_firn("undelete", cluster.mounts[0] / "file")
    run_import(cluster, manifest)
    assert [volume["copies"] for volume in cluster.list_volumes()] == [1, 1]
