"""What an administrator uses: metrics, logs, certificates, completion and the mount helper."""

import errno
import json
import os
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, create_tree
from support.marks import requires_root
from support.metrics import find_free_address, scrape_metrics
from support.mount_helper import run_mount_helper
from support.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"


class MonitoredProcess:
    """A process that the test starts itself, with metrics and a JSON log."""

    def __init__(self, cluster, *arguments):
        self.address = find_free_address()
        self.log_path = cluster.scratch_directory / f"{self.address}.log"
        options = ["--config", cluster.directory / "firn.toml", "--metrics-address", self.address]
        options += ["--log-format", "json", "--ready-fd", 1]
        with self.log_path.open("w") as log:
            firn = cluster.binary_directory / "firn"
            self.child = cluster.spawn(firn, *arguments, *options, stdout=subprocess.PIPE, stderr=log)
        assert self.child.stdout.readline() == b"\n", self.log_path.read_text()

    def scrape_metrics(self):
        return scrape_metrics(self.address)

    def read_log(self):
        return [json.loads(line) for line in self.log_path.read_text(encoding="ascii").splitlines()]


def sum_samples(processes, name, *labels):
    samples = [sample for process in processes for sample in process.scrape_metrics().items()]
    return sum(value for key, value in samples if key.split("{")[0] == name and all(label in key for label in labels))


def restart_with_monitoring(cluster):
    nodes = [process for process in cluster.list_processes() if process.role != "mount"]
    cluster.kill(*nodes)
    return [MonitoredProcess(cluster, "serve", "--name", node.name, "--data-dir", node.data_dir) for node in nodes]


def test_metrics_of_all_roles_add_up_and_cover_the_alerts(cluster):
    nodes = restart_with_monitoring(cluster)
    mount_point = cluster.scratch_directory / 'mount"\x01'
    mount_point.mkdir()
    mount = MonitoredProcess(cluster, "mount", mount_point)
    try:
        wait_until(lambda: cluster.run_firn("status", mount_point, check=False).returncode == 0, "serving shards")
        create_tree([mount_point], "tree", file_count=10, file_size=64 * KIB)
        wait_until(lambda: sum_samples(nodes, "firn_data_bytes_used") == 3 * 640 * KIB, "three replicas")
        cluster.archive_and_release(mount_point / "tree")
        cluster.run_firn("hsm", "restore", "-r", "--wait", mount_point / "tree")

        wait_until(lambda: sum_samples(nodes, "firn_shard_files") == 10, "a leader for each shard")
        assert sum_samples(nodes, "firn_shard_restores_completed_total") == 10
        assert sum_samples(nodes, "firn_archive_bytes_read_total") == 640 * KIB
        assert sum_samples(nodes, "firn_archive_drives") == 8
        assert sum_samples(nodes, "firn_rpc_duration_seconds_count", '"server"', '"Mutate"') >= 10
        assert sum_samples(nodes, "firn_rpc_duration_seconds_count", '"caller"', '"ClaimRestores"') >= 1
        assert sum_samples([mount], "firn_rpc_duration_seconds_count", '"caller"', '"Mutate"') >= 10
        assert sum_samples([mount], "firn_info", r"\\001") == 1
    finally:
        mount.child.terminate()
    assert mount.child.wait(timeout=30) == 0

    assert all(node.scrape_metrics()["firn_heap_bytes"] > 100 * KIB for node in nodes)
    exported_names = {key.split("{")[0] for node in nodes for key in node.scrape_metrics()}
    assert set(re.findall(r"firn_\w+", (DEPLOY_DIRECTORY / "alerts.yml").read_text())) <= exported_names
    for node in nodes:
        assert set(node.read_log()[0]) == {"time", "level", "name", "role", "message"}


def test_metrics_address_that_is_invalid_or_in_use_is_refused(shared_cluster):
    command = ["mount", "--config", shared_cluster.directory / "firn.toml", shared_cluster.scratch_directory]
    result = shared_cluster.run_firn(*command, "--metrics-address", "127.0.0.1", check=False)
    assert (result.returncode, "HOST:PORT" in result.stderr) == (2, True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        result = shared_cluster.run_firn(*command, "--metrics-address", address, check=False)
    assert (result.returncode, f"cannot serve metrics on {address}" in result.stderr) == (1, True)


def test_renewed_certificate_replaces_an_expired_one_while_others_keep_theirs(cluster):
    config = ("--config", cluster.directory / "firn.toml")
    assert "issued" not in cluster.run_firn("certificates", *config).stdout
    assert cluster.run_firn("certificates", *config, "--renew", "meta-9", check=False).returncode == 2
    cluster.run_firn("certificates", *config, "--renew", "--valid-for", "1s", "client")
    time.sleep(2.5)
    assert "client.crt has expired" in cluster.run_firn("status", *config, check=False).stderr

    assert cluster.run_firn("certificates", *config, "--renew", "client", "meta-0").stdout.count("issued") == 2
    node = cluster.get_process("meta-0")
    cluster.kill(node)
    cluster.start(node)
    wait_until(
        lambda: cluster.run_firn("node", "safe-to-stop", *config, "meta-1", check=False).returncode == 0, "meta-0"
    )


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        ("sta", ["stage", "status"]),
        ("hsm rel", ["release"]),
        ("hsm restore -r --wa", ["--wait"]),
        ("serve --log-format ''", ["text", "json"]),
        ("hsm restore ''", []),
        ("node add --config ''", []),
    ],
)
def test_completion(binary_directory, words, expected):
    script = f'source <("$0" completion); COMP_WORDS=(firn {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))\n'
    script += '_firn_complete; echo "${COMPREPLY[@]}"'
    result = subprocess.run(["bash", "-c", script, binary_directory / "firn"], capture_output=True, text=True)
    assert (result.stdout.split(), result.stderr) == (expected, "")


@requires_root
def test_mount_helper_mounts_read_only(shared_cluster, tmp_path):
    (shared_cluster.mounts[0] / "file").write_text("content")
    with run_mount_helper(shared_cluster, tmp_path, "ro,_netdev,nofail,log_format=json,colocate_directories") as result:
        assert (result.returncode, result.stderr) == (0, "")
        assert (tmp_path / "mount point/file").read_text() == "content"
        with raises_errno(errno.EROFS):
            (tmp_path / "mount point/file").unlink()


@requires_root
def test_mount_helper_restricts_the_mount_in_other_namespaces(shared_cluster, tmp_path):
    """A service with PrivateTmp= receives each new mount, but no remount."""
    subprocess.run(["mount", "--make-shared", "-t", "tmpfs", "tmpfs", tmp_path], check=True)
    command = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", "echo; read line; cat /proc/self/mountinfo"]
    try:
        service = shared_cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        service.stdout.readline()
        with run_mount_helper(shared_cluster, tmp_path, "ro,noexec,nosymfollow") as result:
            assert (result.returncode, result.stderr) == (0, "")
            mounts = [line.split() for line in service.communicate("\n")[0].splitlines()]
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
    (options,) = (fields[5].split(",") for fields in mounts if fields[4] == f"{tmp_path}/mount\\040point")
    assert {"ro", "noexec", "nosymfollow"} <= set(options)


@requires_root
@pytest.mark.parametrize("level", ["mount", "superblock"])
def test_mount_helper_remounts_a_read_only_mount_writable(shared_cluster, tmp_path, level):
    with run_mount_helper(shared_cluster, tmp_path, "ro") as result:
        if level == "superblock":  # As on the kernels where libfuse makes the mount.
            command = ["mount", "--internal-only", "--options-mode=ignore", "-oremount,ro", "firn", result.args[2]]
            subprocess.run(command, check=True)
        subprocess.run([*result.args[:-1], "remount,rw"], check=True)
        (tmp_path / "mount point" / level).mkdir()
    assert (shared_cluster.mounts[0] / level).is_dir()


@requires_root
def test_reload_keeps_a_mount_read_only_without_its_flag(shared_cluster, tmp_path):
    """The successor can be of release 0.4.0, which has no such flag."""
    mount_point = tmp_path / "mount point"
    with run_mount_helper(shared_cluster, tmp_path, "ro"):
        shared_cluster.run_firn("mount", "--reload", mount_point)
        pattern = re.compile(r"process (\d+) has taken the mount over")
        (successor,) = wait_until(lambda: pattern.findall((tmp_path / "log").read_text()), "the successor's id")
        assert b"--ro" not in Path(f"/proc/{successor}/cmdline").read_bytes().split(b"\0")
        assert get_errno(os.mkdir, mount_point / "directory") == errno.EROFS


@requires_root
def test_mount_all_skips_a_mounted_directory(shared_cluster, tmp_path):
    """mount(8) finds the helper in /sbin, which a private mount namespace replaces."""
    (tmp_path / "fstab").write_text(f"firn {shared_cluster.mounts[0]} firn _netdev 0 0\n")
    shutil.copy(DEPLOY_DIRECTORY / "mount.firn", tmp_path)
    (tmp_path / "firn").symlink_to(shared_cluster.binary_directory / "firn")

    def run_mount(argument):
        script = 'mount --bind "$0" /sbin && mount --fstab "$0/fstab" "$1"'
        command = ["unshare", "--mount", "sh", "-c", script, tmp_path, argument]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    assert run_mount("-a").returncode == 0
    assert "is already mounted" in run_mount(shared_cluster.mounts[0]).stderr


@requires_root
def test_mount_helper_turns_restores_off_for_its_mount_only(shared_cluster, tmp_path):
    content = shared_cluster.create_released_file("released", 100_000)
    with run_mount_helper(shared_cluster, tmp_path, "no_restore_on_read,colocate_directories") as result:
        assert (result.returncode, result.stderr) == (0, "")
        with raises_errno(errno.ENOMEDIUM):
            (tmp_path / "mount point/released").read_bytes()
        assert (shared_cluster.mounts[0] / "released").read_bytes() == content
        assert (tmp_path / "mount point/released").read_bytes() == content


@requires_root
def test_mount_helper_remounts_read_only_and_back(shared_cluster, tmp_path):
    with run_mount_helper(shared_cluster, tmp_path, "rw") as result:
        for mode, expected_errno in (("ro", errno.EROFS), ("rw", 0)):
            subprocess.run([*result.args[:-1], f"remount,{mode}"], check=True)
            assert get_errno(os.mkdir, tmp_path / "mount point/remounted") == expected_errno


@requires_root
@pytest.mark.parametrize(("options", "other_mode"), [("relatime,nodiratime,async", "noatime"), ("noatime", "relatime")])
def test_mount_helper_sets_the_atime_mode(shared_cluster, tmp_path, options, other_mode):
    path = tmp_path / "mount point/accessed"
    with run_mount_helper(shared_cluster, tmp_path, options) as result:
        assert (result.returncode, result.stderr) == (0, "")
        remounts = [subprocess.run([*result.args[:-1], f"remount,{mode}"]) for mode in ("rw", other_mode)]
        assert [remount.returncode for remount in remounts] == [0, 32]
        path.write_text("content")
        os.utime(path, (0, 0))
        path.read_text()
        assert (path.stat().st_atime == 0) == bool(os.statvfs(path).f_flag & os.ST_NOATIME) == (options == "noatime")


@requires_root
def test_mount_with_metrics_can_be_mounted_again_right_after_umount(shared_cluster, tmp_path):
    with run_mount_helper(shared_cluster, tmp_path, f"metrics_address={find_free_address()}") as result:
        for _ in range(3):
            subprocess.run(["umount", tmp_path / "mount point"], check=True)
            subprocess.run(result.args, check=True, timeout=60)
        assert (tmp_path / "mount point").is_mount()


@requires_root
@pytest.mark.parametrize(("option", "message"), [("suid", "unknown option 'suid'"), ("config=/absent", "/absent")])
def test_mount_helper_names_the_cause_of_a_failure(shared_cluster, tmp_path, option, message):
    with run_mount_helper(shared_cluster, tmp_path, option) as result:
        assert result.returncode != 0
        assert message in result.stderr
        assert not (tmp_path / "mount point").is_mount()


def test_executable_needs_no_symbol_newer_than_glibc_2_34(binary_directory):
    symbols = subprocess.check_output(["readelf", "--dyn-syms", "--wide", binary_directory / "firn"], text=True)
    versions = {name: int(minor) for name, minor in re.findall(r"(\w+)@GLIBC_2\.(\d+)", symbols)}
    assert versions
    # Only those that the code names: a newer glibc's headers redirect some other calls to new symbols.
    assert not {name for name, minor in versions.items() if minor > 34 and not name.startswith("_")}


def test_package_excludes_mounts_from_updatedb_once(tmp_path):
    settings = tmp_path / "updatedb.conf"
    settings.write_text('# PRUNEFS="comment"\nPRUNEFS="NFS lustre"\n')
    (command,) = (line for line in (DEPLOY_DIRECTORY / "debian/postinst").read_text().splitlines() if "PRUNEFS" in line)
    for _ in range(2):
        subprocess.run(command.replace("/etc/updatedb.conf", str(settings)), shell=True, check=True)
    assert settings.read_text() == '# PRUNEFS="comment"\nPRUNEFS="fuse.firn NFS lustre"\n'
