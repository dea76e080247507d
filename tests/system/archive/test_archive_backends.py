"""The promises hold when the volumes are in a back end, also during its faults."""

import contextlib
import errno
import itertools
import json
import os
import random
import socket
import subprocess

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from restores import test_restore_races as races
from support.archive_nodes import add_archive_node, move_to_tmpfs, remove_catalog, run_node_command
from support.backend_fixtures import on_each_backend, provide_backend, start_cluster_with_backend  # noqa: F401
from support.backends import EXAMPLE_SCRIPT, attach_backend, list_volume_objects, set_backend_keys, write_script
from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, create_tree, make_content, write_file
from support.marks import requires_root
from support.s3 import SECRET_ACCESS_KEY, create_certificate
from support.waiting import call_within, wait_until

FILE_SIZE = 100 * KIB
NODE_NAMES = ("archive-0", "archive-1")

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2)]
on_minio = pytest.mark.parametrize("backend", ["minio"], indirect=True)


def get_archive_status(cluster):
    return cluster.get_status()["archive"]


@on_each_backend
def test_file_is_stored_recalled_and_purged(cluster, backend):
    content = cluster.create_released_file("file", FILE_SIZE)
    assert {volume["state"] for volume in cluster.list_volumes()} == {"stored"}
    assert not list(cluster.directory.glob("data/archive-*/volumes/*/*"))
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)
    assert get_archive_status(cluster)["recalls_completed"] == 1
    cluster.assert_fsck_passes()
    (cluster.mounts[0] / "file").unlink()
    # The two identities and the ledger's one entry stay.
    wait_until(lambda: all(len(backend.list_objects(name)) == 3 for name in NODE_NAMES), "the removal", 60, 0.5)
    assert all("0000000000000001.ledger" in backend.list_objects(name) for name in NODE_NAMES)


@on_each_backend
def test_calls_do_not_wait_for_a_restore_during_an_outage(cluster, backend):
    mount = cluster.mounts[0]
    for name in races.RACES:
        (mount / name / "subdirectory").mkdir(parents=True)
        (mount / name / "other").write_bytes(races.OTHER_CONTENT)
        (mount / name / "file").write_bytes(races.CONTENT)
    cluster.archive_and_release(*(mount / name / "file" for name in races.RACES))
    with backend.fail_all_calls():
        readers = {name: cluster.start_blocked_reader(mount / name / "file") for name in races.RACES}
        for name, race in races.RACES.items():
            call_within(races.CALL_TIMEOUT, race.operation, cluster.mounts[1] / name)
            if race.reader_contents:
                assert not readers[name].done()
            else:
                assert get_errno(readers[name].result, races.CALL_TIMEOUT) == errno.ESTALE
        wait_until(lambda: get_archive_status(cluster)["has_storage_error"], "the storage error")
    for name, race in races.RACES.items():
        assert not race.reader_contents or readers[name].result(60) in race.reader_contents
        assert races.read_tree(mount / name) == race.expected_files
    assert (cluster.wait_until_idle()["restores_failed"], get_archive_status(cluster)["bad_copies_found"]) == (0, 0)
    cluster.assert_fsck_passes()


@on_each_backend
@pytest.mark.cluster_options(archive_volume_size="256KiB")
def test_each_restore_ends_once_despite_crashes_of_movers_and_archive_nodes(cluster):
    mount = cluster.mounts[0]
    paths = create_tree(cluster.mounts, "tree", 100, FILE_SIZE)
    cluster.run_firn("hsm", "archive", "-r", mount / "tree")
    wait_until(lambda: get_archive_status(cluster)["copy_count"] > 0, "the first copies", interval=0.01)
    cluster.kill(*cluster.list_processes("archive"))
    cluster.start_all()
    cluster.archive_and_release(mount / "tree")
    cluster.run_firn("hsm", "restore", "-r", mount / "tree")
    wait_until(lambda: get_archive_status(cluster)["recalls_completed"] > 0, "the first recall", interval=0.01)
    cluster.kill(*cluster.list_processes("mover"), cluster.get_process("archive-0"))
    cluster.start_all()
    status = cluster.wait_until_idle()
    assert (status["restores_completed"], status["restores_failed"]) == (len(paths), 0)
    for path in paths:
        assert_same_bytes((mount / path).read_bytes(), make_content(path, FILE_SIZE))
    cluster.assert_fsck_passes()


@on_each_backend
@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_claim_of_a_failed_mover_is_reassigned(cluster, is_killed):
    content = cluster.create_released_file("file", MIB)
    failing_mover, spare_mover = cluster.list_processes("mover")
    cluster.kill(spare_mover)
    with contextlib.ExitStack() as stack:
        # A back end's drives have no delay, so the data nodes keep the restore running.
        with cluster.pause(*cluster.list_processes("data")):
            reader = cluster.start_blocked_reader(cluster.mounts[0] / "file")
            wait_until(lambda: cluster.get_status()["hsm"]["running"] == 1, "the claim", 60)
            if is_killed:
                cluster.kill(failing_mover)
            else:
                stack.enter_context(cluster.pause(failing_mover))
        cluster.start(spare_mover)
        assert_same_bytes(reader.result(60), content)
        new_content = write_file(cluster.mounts[0] / "file", MIB, seed="new")
    cluster.assert_fsck_passes()
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), new_content)
    status = cluster.wait_until_idle()
    assert (status["restores_completed"], status["restores_failed"]) == (1, 0)


@on_each_backend
@pytest.mark.cluster_options(mounts=1)
def test_catalogs_and_metadata_are_recovered_without_a_recall(cluster, backend):
    contents = {"old": cluster.create_released_file("old", FILE_SIZE)}
    create_backup(cluster)
    contents["new"] = cluster.create_released_file("new", FILE_SIZE + 1)
    download_count = backend.count_volume_downloads()
    first, second = cluster.list_processes("archive")
    cluster.kill(first, second)
    remove_catalog(first)
    cluster.wipe(second)
    cluster.start_all()
    destroy_metadata(cluster)
    assert restore_backup(cluster)[1]["adopted"] == 1
    cluster.assert_fsck_passes()
    assert backend.count_volume_downloads() == download_count
    assert {name: (cluster.mounts[0] / name).read_bytes() for name in contents} == contents


@on_each_backend
def test_lost_object_is_noticed_and_rebuilt(cluster, backend):
    path = cluster.mounts[0] / "file"
    content = write_file(path, FILE_SIZE)
    cluster.run_firn("hsm", "archive", "--wait", path)
    cluster.wait_until_stored()
    backend.remove_object("archive-0", *list_volume_objects(backend, "archive-0"))
    result = run_node_command(cluster, "safe-to-stop", "archive-1", check=False)
    assert result.returncode != 0 or get_archive_status(cluster)["copies_repaired"] == 1
    wait_until(lambda: get_archive_status(cluster)["copies_repaired"] == 1, "the rebuild", 60)
    cluster.wait_until_stored()
    cluster.run_firn("hsm", "release", path)
    cluster.kill(cluster.get_process("archive-1"))
    assert_same_bytes(call_within(30, path.read_bytes), content)


@pytest.mark.cluster_options(archive_drives=2, archive_volume_size="1KiB", shards=1, movers=1)
def test_slow_recalls_block_no_other_restore(cluster, backend):
    mount = cluster.mounts[0]
    slow_paths = create_tree(cluster.mounts, "slow", 40, 10 * KIB)
    cluster.archive_and_release(mount / "slow")
    slow_objects = [name for node_name in NODE_NAMES for name in list_volume_objects(backend, node_name)]
    content = cluster.create_released_file("fast", FILE_SIZE)
    with backend.hold_downloads(*slow_objects):
        readers = [cluster.start_blocked_reader(mount / path) for path in slow_paths]
        wait_until(lambda: get_archive_status(cluster)["pending_recalls"] >= len(slow_paths), "the recalls")
        assert {drive["state"] for drive in get_archive_status(cluster)["drives"]} == {"free"}
        assert_same_bytes(call_within(30, (mount / "fast").read_bytes), content)
    assert [reader.result(60) for reader in readers] == [make_content(path, 10 * KIB) for path in slow_paths]


@pytest.mark.cluster_options(fast_tier_capacity="16MiB", restore_grace_time="0s", shards=1)
def test_slow_recalls_keep_no_space_from_other_restores(cluster, backend):
    mount = cluster.mounts[0]
    slow_paths = [mount / f"slow{index}" for index in range(8)]
    for path in slow_paths:
        cluster.create_released_file(path.name, 3 * MIB)
    slow_objects = [name for node_name in NODE_NAMES for name in list_volume_objects(backend, node_name)]
    content = cluster.create_released_file("fast", 4 * MIB)
    with backend.hold_downloads(*slow_objects):
        cluster.run_firn("hsm", "restore", *slow_paths)
        wait_until(lambda: get_archive_status(cluster)["pending_recalls"] > 0, "the recalls")
        cluster.run_firn("hsm", "restore", "--wait", mount / "fast", timeout=60)
        assert_same_bytes((mount / "fast").read_bytes(), content)
    assert cluster.wait_until_idle()["restores_completed"] == len(slow_paths) + 1


def test_added_node_gets_the_back_end_and_replaces_one_in_an_outage(cluster, backend):
    content = cluster.create_released_file("file", FILE_SIZE)
    add_archive_node(cluster)
    (backend.directory / "objects/archive-0").rename(backend.directory / "objects/unmounted")
    run_node_command(cluster, "drain", "--wait", "archive-0")
    cluster.wait_until_stored()
    assert list_volume_objects(backend, "archive-2")
    cluster.kill(cluster.get_process("archive-1"))
    assert_same_bytes(call_within(30, (cluster.mounts[1] / "file").read_bytes), content)


def test_fsck_reports_objects_that_have_just_been_lost(cluster, backend):
    cluster.create_released_file("file", FILE_SIZE)
    for name in NODE_NAMES:
        backend.remove_object(name, *list_volume_objects(backend, name))
    assert json.loads(cluster.run_firn("fsck", "--json", cluster.mounts[0], check=False).stdout)[
        "missing_archive_objects"
    ]
    assert call_within(30, get_errno, (cluster.mounts[0] / "file").read_bytes) == errno.EIO


@pytest.mark.cluster_options(archive_volume_size="2MiB", archive_seal_delay="1h")
def test_full_spool_delays_archives_and_fails_none(cluster, backend):
    mount = cluster.mounts[0]
    move_to_tmpfs(cluster, "archive-0", 32 * MIB)
    paths = create_tree(cluster.mounts, "tree", 48, MIB)
    with backend.fail_all_calls():
        cluster.run_firn("hsm", "archive", "-r", mount / "tree")
        wait_until(lambda: "the spool is full" in "".join(cluster.read_logs().values()), "a full spool", 60, 0.5)
    assert cluster.wait_until_idle(120)["archives_failed"] == 0
    cluster.run_firn("hsm", "release", "-r", mount / "tree")
    cluster.kill(cluster.get_process("archive-1"))
    cluster.run_firn("hsm", "restore", "-r", "--wait", mount / "tree")
    for path in paths:
        assert_same_bytes((mount / path).read_bytes(), make_content(path, MIB))


@pytest.mark.cluster_options(archive_volume_size="1MiB")
def test_slow_recalls_leave_space_for_archives(cluster, backend):
    mount = cluster.mounts[0]
    move_to_tmpfs(cluster, "archive-0", 32 * MIB)
    paths = create_tree(cluster.mounts, "tree", 40, MIB)
    cluster.archive_and_release(mount / "tree")
    with backend.hold_downloads(*list_volume_objects(backend, "archive-0")):
        cluster.kill(cluster.get_process("archive-1"))
        cluster.run_firn("hsm", "restore", "-r", mount / "tree")
        wait_until(lambda: get_archive_status(cluster)["pending_recalls"] >= len(paths), "the recalls")
        with backend.hold_downloads(*list_volume_objects(backend, "archive-1")):
            cluster.start_all()
            write_file(mount / "new", 2 * MIB)
            cluster.archive_and_release(mount / "new", timeout=60)
    assert cluster.wait_until_idle(120)["restores_completed"] == len(paths)


@pytest.mark.cluster_options(archive_volume_size="1MiB")
def test_overdue_downloads_yield_their_space_to_a_new_recall(cluster, backend):
    mount = cluster.mounts[0]
    cluster.stop_all()
    set_backend_keys(cluster, recall_latency='"1s"')
    cluster.start_all()
    move_to_tmpfs(cluster, "archive-0", 32 * MIB)
    paths = create_tree(cluster.mounts, "tree", 30, MIB)
    cluster.archive_and_release(mount / "tree")
    slow_objects = list_volume_objects(backend, "archive-0")
    content = cluster.create_released_file("fast", MIB)
    with backend.hold_downloads(*slow_objects):
        cluster.kill(cluster.get_process("archive-1"))
        cluster.run_firn("hsm", "restore", "-r", mount / "tree")
        wait_until(lambda: get_archive_status(cluster)["pending_recalls"] >= len(paths), "the recalls")
        assert_same_bytes(call_within(60, (mount / "fast").read_bytes), content)
    assert cluster.wait_until_idle(120)["restores_completed"] == len(paths) + 1


@pytest.mark.cluster_options(mounts=1)
def test_listing_that_always_omits_volumes_hides_none_from_a_restore(cluster, backend):
    create_backup(cluster)
    content = cluster.create_released_file("file", FILE_SIZE)
    with backend.list_only_the_identity():
        cluster.kill(*(nodes := cluster.list_processes("archive")))
        for node in nodes:
            cluster.wipe(node)
        cluster.start_all()
        destroy_metadata(cluster)
        assert restore_backup(cluster)[1]["adopted"] == 1
        assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)


@pytest.mark.cluster_options(archive_drives=2, archive_seal_delay="1h")
def test_release_waits_for_a_slow_stat_and_uses_no_earlier_answer(cluster, backend):
    paths = [cluster.mounts[0] / name for name in ("first", "second", "third")]
    contents = [write_file(path, FILE_SIZE) for path in paths]
    cluster.run_firn("hsm", "archive", "--wait", *paths)
    cluster.restart_all()
    cluster.wait_until_stored()
    cluster.run_firn("hsm", "release", paths[0])
    with backend.delay_volume_stats():
        cluster.run_firn("hsm", "release", paths[1])
    cluster.assert_fsck_passes()  # No `stat` is running after it.
    with backend.delay_volume_stats():
        for name in NODE_NAMES:
            backend.remove_object(name, *list_volume_objects(backend, name))
        assert cluster.run_firn("hsm", "release", paths[2], check=False).returncode != 0
    assert_same_bytes(paths[2].read_bytes(), contents[2])


def test_lost_index_is_uploaded_again_without_a_recall(cluster, backend):
    content = cluster.create_released_file("file", FILE_SIZE)
    download_count = backend.count_volume_downloads()
    index_name = list_volume_objects(backend, "archive-0")[0].replace(".volume", ".index")
    backend.remove_object("archive-0", index_name)
    wait_until(lambda: index_name in backend.list_objects("archive-0"), "the new index", 60, 0.25)
    cluster.kill(first := cluster.get_process("archive-0"), cluster.get_process("archive-1"))
    cluster.wipe(first)
    cluster.start(first)
    wait_until(lambda: get_archive_status(cluster)["copy_count"] == 1, "the catalog")
    assert backend.count_volume_downloads() == download_count
    assert_same_bytes(call_within(60, (cluster.mounts[0] / "file").read_bytes), content)


@pytest.mark.cluster_options(archive_drives=2, archive_seal_delay="1h")
def test_rolled_back_spool_does_not_shorten_an_object_without_an_index(cluster, backend):
    contents = {"old": cluster.create_released_file("old", FILE_SIZE)}
    snapshot = cluster.take_snapshot(cluster.get_process("archive-0"))
    contents["new"] = cluster.create_released_file("new", FILE_SIZE)
    cluster.restart_all()
    cluster.wait_until_stored()
    (volume_name,) = list_volume_objects(backend, "archive-0")
    volume_path = backend.directory / "objects/archive-0" / volume_name
    volume_content = volume_path.read_bytes()
    cluster.kill(first := cluster.get_process("archive-0"), cluster.get_process("archive-1"))
    volume_path.with_suffix(".index").unlink()
    cluster.roll_back(first, snapshot)
    cluster.start(first)
    wait_until(volume_path.with_suffix(".index").exists, "the upload", 60)
    assert_same_bytes(volume_path.read_bytes(), volume_content)
    assert {name: call_within(60, (cluster.mounts[0] / name).read_bytes) for name in contents} == contents


def test_nodes_restart_during_an_outage_and_refuse_another_store(cluster, backend):
    content = cluster.create_released_file("file", FILE_SIZE)
    with backend.fail_all_calls():
        cluster.restart_all()
        reader = cluster.start_blocked_reader(cluster.mounts[0] / "file")
        assert "the library is offline" in cluster.run_firn("status", cluster.mounts[0]).stdout
    assert_same_bytes(reader.result(60), content)
    cluster.stop_all()
    (empty_directory := cluster.scratch_directory / "empty").mkdir()
    script = f'#!/bin/sh\nFIRN_ARCHIVE_DIRECTORY={empty_directory} exec {EXAMPLE_SCRIPT} "$@"\n'
    arguments = ("--archive-command", write_script(cluster.scratch_directory / "other.sh", script))
    assert (
        "is not this node's"
        in cluster.run_firn("cluster", "up", "--dir", cluster.directory, *arguments, check=False).stderr
    )
    cluster.start_all()
    cluster.assert_fsck_passes()


def test_volumes_of_the_simulated_library_move_to_a_new_back_end(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_all()
    content = cluster.create_released_file("file", FILE_SIZE)
    with attach_backend(cluster, "command") as backend:
        cluster.start_all()
        cluster.wait_until_stored()
        assert [len(list_volume_objects(backend, name)) for name in NODE_NAMES] == [1, 1]
        assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (":", None),
        ("exit 0", "has not printed the last line `end`"),
        ("exit 66", "list` exited with status 66"),
        ('[ "$1" != stat ] || exit 1', "exit status 66"),
        ('[ "$1" != stat ] || echo Welcome', "must print only the size"),
        ('[ "$1" != put ] || exit 0', "stat: "),
        ('[ "$1" != get ] || { echo other >"$3"; exit; }', "get: expected the"),
        ('[ "$1" != remove ] || exit 0', "stat of a removed object"),
    ],
)
def test_check_names_the_violation_of_a_script(binary_directory, tmp_path, fault, message):
    script = write_script(tmp_path / "archive.sh", f'#!/bin/sh\n{fault}\nexec {EXAMPLE_SCRIPT} "$@"\n')
    command = [binary_directory / "firn", "backend", "check", "--command", script]
    result = subprocess.run(
        command, capture_output=True, text=True, env=os.environ | {"FIRN_ARCHIVE_DIRECTORY": str(tmp_path)}
    )
    assert result.returncode == (1 if message else 0)
    assert (message or "") in result.stderr


def test_wrong_script_fails_the_start(stopped_cluster):
    script = write_script(
        stopped_cluster.scratch_directory / "archive.sh", "#!/bin/sh\necho no such library >&2\nexit 3\n"
    )
    arguments = ("cluster", "up", "--dir", stopped_cluster.directory, "--archive-command")
    assert "exited with status 3: no such library" in stopped_cluster.run_firn(*arguments, script, check=False).stderr
    assert "cannot execute" in stopped_cluster.run_firn(*arguments, script.with_name("absent"), check=False).stderr


@on_minio
@pytest.mark.cluster_options(archive_volume_size="256KiB")
def test_s3_faults_lose_nothing(cluster, backend):
    mount = cluster.mounts[0]
    paths = create_tree(cluster.mounts, "tree", 30, FILE_SIZE)
    faults = ["slow_down", "lost_reply", "short_body", "short_body_without_length"]
    with backend.inject_faults(itertools.cycle(random.sample(faults * 20 + [None] * 240, 320))):
        cluster.run_firn("hsm", "archive", "-r", "--wait", mount / "tree")
        cluster.wait_until_stored()
        wait_until(
            lambda: cluster.run_firn("hsm", "release", "-r", mount, check=False).returncode == 0, "the release", 90
        )
        cluster.run_firn("hsm", "restore", "-r", "--wait", mount / "tree")
    assert all(backend.proxy.fault_counts[fault] > 0 for fault in faults)
    for path in paths:
        assert_same_bytes((mount / path).read_bytes(), make_content(path, FILE_SIZE))
    assert get_archive_status(cluster)["bad_copies_found"] == 0
    cluster.assert_fsck_passes()


@on_minio
def test_large_volume_is_uploaded_in_parts_and_verified_by_the_server(cluster, backend):
    cluster.stop_all()
    set_backend_keys(cluster, part_size='"5MiB"', verify_by_download="false")
    cluster.start_all()
    content = cluster.create_released_file("file", 12 * MIB)
    assert sum("partNumber=" in path for _, path, _ in backend.proxy.requests) == 3 * len(NODE_NAMES)
    assert backend.count_volume_downloads() == 0
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


@pytest.mark.parametrize("backend", ["moto"], indirect=True)
def test_archival_storage_class_is_recalled(cluster, backend):
    cluster.stop_all()
    set_backend_keys(cluster, storage_class='"DEEP_ARCHIVE"', recall_tier='"Bulk"')
    cluster.start_all()
    backend.delay_restores()
    content = cluster.create_released_file("file", FILE_SIZE)
    assert sum(path.endswith(".volume?restore=") for _, path, _ in backend.proxy.requests) >= len(NODE_NAMES)
    for name in NODE_NAMES:
        backend.expire_restore(name, *list_volume_objects(backend, name))
    backend.proxy.requests.clear()
    assert_same_bytes(call_within(60, (cluster.mounts[1] / "file").read_bytes), content)
    assert any(path.endswith(".volume?restore=") for _, path, _ in backend.proxy.requests)
    assert get_archive_status(cluster)["bad_copies_found"] == 0

    set_backend_keys(cluster, verify_by_download="false")
    arguments = ("backend", "check", "--config", cluster.directory / "firn.toml")
    assert "refuses a wrong Content-MD5" in cluster.run_firn(*arguments, check=False).stderr


@on_minio
def test_wrong_s3_settings_fail_the_start_and_reveal_no_secret(cluster, backend):
    def get_start_error(*arguments):
        return cluster.run_firn("cluster", "up", "--dir", cluster.directory, *arguments, check=False).stderr

    content = cluster.create_released_file("file", FILE_SIZE)
    cluster.stop_all()
    credentials = backend.credentials_path.read_text()
    backend.credentials_path.write_text(credentials.replace(SECRET_ACCESS_KEY, f"{SECRET_ACCESS_KEY}2"))
    assert "SignatureDoesNotMatch" in get_start_error()
    backend.credentials_path.write_text(f"[default]\n{SECRET_ACCESS_KEY}\n")
    assert "line 2" in get_start_error()
    backend.credentials_path.write_text("\ufeff# Comment\r\n" + credentials.replace("\n", "\r\n\r\n"))
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        assert "Failed to connect" in get_start_error(
            "--archive-s3-endpoint", f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        )
    cluster.start_all()
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
    assert get_archive_status(cluster)["bad_copies_found"] == 0
    assert SECRET_ACCESS_KEY not in "".join(
        [*cluster.read_logs().values(), (cluster.directory / "firn.toml").read_text()]
    )


@pytest.mark.parametrize("backend", ["minio-tls"], indirect=True)
def test_tls_trusts_only_the_configured_authority(cluster, backend):
    def get_start_error(*arguments):
        result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, *arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    content = cluster.create_released_file("file", FILE_SIZE)
    cluster.stop_all()
    other_host = backend.options["archive_s3_endpoint"].replace("127.0.0.1", "localhost")
    assert "target host name 'localhost'" in get_start_error("--archive-s3-endpoint", other_host)
    endpoint = ("--archive-s3-endpoint", backend.options["archive_s3_endpoint"])
    other_authority = create_certificate(cluster.scratch_directory, "other")
    error = get_start_error(*endpoint, "--archive-s3-ca", other_authority)
    assert "SSL certificate problem" in error
    assert f"ca_file is {other_authority}" in error
    assert "No such file" in get_start_error("--archive-s3-ca", other_authority.with_name("absent"))
    assert "error setting certificate file" in get_start_error("--archive-s3-ca", other_authority.with_suffix(".key"))
    config = cluster.directory / "firn.toml"
    config.write_text("".join(line for line in config.read_text().splitlines(True) if not line.startswith("ca_file")))
    assert "for a site's own certificate authority, set ca_file" in get_start_error()
    cluster.start_all()
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
    assert get_archive_status(cluster)["bad_copies_found"] == 0


@pytest.mark.cluster_options(archive_nodes=1)
@pytest.mark.parametrize("offset", [8, FILE_SIZE // 2], ids=["header", "content"])
def test_damage_to_a_cached_volume_does_not_count_against_the_back_end(cluster, backend, offset):
    content = cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    assert_same_bytes(path.read_bytes(), content)
    cluster.run_firn("hsm", "release", path)
    (cached_path,) = cluster.directory.glob("data/archive-0/volumes/0*/*")
    with cached_path.open("r+b") as file:
        file.seek(offset)
        file.write(b"damage")
    assert_same_bytes(call_within(60, path.read_bytes), content)
    assert get_archive_status(cluster)["bad_copies_found"] == 0
    cluster.assert_fsck_passes()


def test_failed_download_leaves_no_temporary_file_of_the_command(cluster, backend):
    content = cluster.create_released_file("file", FILE_SIZE)

    def list_temporary_files():
        return list(cluster.directory.glob("data/archive-*/volumes/transfers/.*.part"))

    with backend.abort_downloads_after_a_temporary_file():
        reader = cluster.start_blocked_reader(cluster.mounts[0] / "file")
        wait_until(list_temporary_files, "the failed download")
    assert_same_bytes(reader.result(60), content)
    wait_until(lambda: not list_temporary_files(), "the removal")


@on_minio
@pytest.mark.cluster_options(archive_nodes=1)
def test_concurrent_parts_survive_s3_faults(cluster, backend):
    cluster.stop_all()
    set_backend_keys(cluster, part_size='"5MiB"')
    cluster.start_all()
    path = cluster.mounts[0] / "file"
    content = write_file(path, 52 * MIB)
    with backend.inject_faults(itertools.cycle([None, None, "slow_down", None, None, None, "lost_reply"])):
        cluster.run_firn("hsm", "archive", "--wait", path)
        cluster.wait_until_stored()
    assert any("partNumber=11" in path for _, path, _ in backend.proxy.requests)
    cluster.run_firn("hsm", "release", path)
    assert_same_bytes(path.read_bytes(), content)
    assert get_archive_status(cluster)["bad_copies_found"] == 0
