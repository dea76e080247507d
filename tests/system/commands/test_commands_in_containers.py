"""Commands that run with a container's capabilities, namespaces and mounts."""

import os
import shutil
import subprocess

import pytest

from commands.test_operator_inputs import add_mover, assert_config_lists_nodes_of_map
from names.test_removal_targets import WITHOUT_CAPABILITIES
from support.marks import requires_root
from support.users import OWNER

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def assert_removal_matches_rm(cluster, mode, launcher):
    """Both programs try to remove a file from a directory of OWNER that has `mode`."""
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    for name in ("rm", "firn"):
        (directory / name).touch()
    os.chown(directory, OWNER.uid, OWNER.gid)
    directory.chmod(mode)

    subprocess.run([*launcher, "rm", "-f", directory / "rm"], capture_output=True)
    cluster.run_firn("rm", directory / "firn", launcher=launcher, check=False)

    assert (directory / "firn").exists() == (directory / "rm").exists()


@pytest.mark.parametrize("mode", [0o757, 0o775], ids=["denied", "granted"])
def test_groups_count_for_root_without_capabilities(cluster, mode):
    assert_removal_matches_rm(cluster, mode, [*WITHOUT_CAPABILITIES, f"--groups={OWNER.gid}"])


@pytest.mark.parametrize(
    "launcher",
    [["unshare", "--map-root-user"], ["unshare", "--pid", "--fork", *WITHOUT_CAPABILITIES]],
    ids=["user_namespace", "pid_namespace"],
)
def test_unprivileged_root_cannot_remove_a_file_of_another_user(cluster, launcher):
    assert_removal_matches_rm(cluster, 0o755, launcher)


def test_root_with_file_capabilities_removes_a_file_of_another_user(cluster):
    launcher = ["setpriv", "--bounding-set=-all,+dac_override,+fowner", "--inh-caps=-all"]
    assert_removal_matches_rm(cluster, 0o755, launcher)
    assert not os.listdir(cluster.mounts[0] / "directory")


def test_node_add_keeps_a_bind_mounted_file_consistent_with_the_map(cluster):
    config_path = shutil.copy(cluster.directory / "firn.toml", cluster.directory / "bound.toml")
    launcher = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', config_path]
    arguments = ["--config", config_path, "mover-1", "--role", "mover", "--address", "127.0.0.1:1"]

    cluster.run_firn("node", "add", *arguments, launcher=launcher, check=False)

    assert_config_lists_nodes_of_map(cluster, config_path)


def test_node_add_keeps_the_acl_of_the_configuration(cluster):
    config_path = shutil.copy(cluster.directory / "firn.toml", cluster.directory / "acl.toml")
    if subprocess.run(["setfacl", "--modify", f"user:{OWNER.uid}:rw", config_path]).returncode != 0:
        pytest.skip("the temporary directory has no ACLs")
    expected_acl = subprocess.check_output(["getfacl", "--absolute-names", config_path])

    assert add_mover(cluster, config_path).returncode == 0

    assert subprocess.check_output(["getfacl", "--absolute-names", config_path]) == expected_acl
