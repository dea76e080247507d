"""Restores of imported objects beside bulk restores and recalls that do not end."""

import time

import pytest

from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.commands import SINGLE_NODE_OPTIONS, assert_readable, assert_reader_returns, spawn_reader
from support.files import KIB, MIB, make_content
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import reproduces_open_bug
from support.site_objects import import_site_objects, list_downloaded_keys
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)


def list_paths(directory_name, count):
    return [f"{directory_name}/{index}" for index in range(count)]


def wait_for_downloads(backend, count):
    wait_until(lambda: len(list_downloaded_keys(backend)) >= count, f"the start of {count} downloads")


@pytest.mark.load
@pytest.mark.cluster_options(fast_tier_capacity="100MiB", restore_grace_time="10s")
@reproduces_open_bug("beside a restore that exceeds the tier, a reader's object is downloaded and evicted without end")
def test_slow_recall_ends_beside_a_bulk_restore(cluster, backend):
    content, mount = make_content("input", 30 * MIB), cluster.mounts[0]
    import_site_objects(cluster, backend, ["input"], content)
    (row,) = write_volumes(cluster, {"bulk": make_content("bulk", 8 * MIB)})
    run_import(cluster, format_manifest([path, *row[1:]] for path in list_paths("bulk", 200)))
    backend.set_hook('[ "$1" != import-get ] || sleep 5')
    cluster.run_firn("hsm", "restore", "-r", mount / "bulk")
    wait_until(lambda: cluster.get_status()["fast_tier"]["resident_bytes"] > 64 * MIB, "a nearly full tier")

    assert_readable(cluster, mount / "input", content, 90)
    assert len(list_downloaded_keys(backend)) <= 2


@pytest.mark.cluster_options(fast_tier_capacity="100MiB", shards=1)
@reproduces_open_bug("between restores from an offline tape, objects are evicted before their restores", is_slow=True)
def test_offline_tape_delays_no_other_restore(cluster, backend):
    counts = {"offline-first": 40, "online": 3, "offline-last": 40}
    paths = [path for item in counts.items() for path in list_paths(*item)]
    import_site_objects(cluster, backend, paths, make_content("object", 8 * MIB))
    backend.set_hook('case "$1 $2" in "import-get offline"*) exec sleep 600 ;; import-get*) sleep 8 ;; esac')

    for name in counts:
        cluster.run_firn("hsm", "restore", "-r", cluster.mounts[0] / name)

    online = cluster.mounts[0] / "online"
    wait_until(lambda: not any(s["released"] for s in cluster.list_states("-r", online)), "the 3 restores", 90, 1)


@reproduces_open_bug("a preempted recall does not start again while others wait for an offline tape", is_slow=True)
def test_preempted_recall_resumes(cluster, backend):
    content, mount, slot_count = make_content("object", 20 * KIB), cluster.mounts[0], 256
    import_site_objects(cluster, backend, ["input", "later", *list_paths("offline", slot_count)], content)
    backend.set_hook('case "$1 $2" in "import-get input") sleep 20 ;; import-get*) exec sleep 600 ;; esac')
    cluster.run_firn("hsm", "restore", "-r", mount / "offline")
    wait_for_downloads(backend, slot_count)
    reader = spawn_reader(cluster, mount / "input")
    wait_until(lambda: "input" in list_downloaded_keys(backend), "the reader's download")

    time.sleep(14)  # Longer than recall_latency.
    cluster.run_firn("hsm", "restore", mount / "later")

    assert_reader_returns(reader, content, 90)


@pytest.mark.load
@reproduces_open_bug("a reader's recall has no priority over those of a bulk restore")
def test_recall_of_a_reader_precedes_bulk_recalls(cluster, backend):
    slot_count, reader_paths = 256, [f"reader-{index}/file" for index in range(32)]
    backend.set_hook('case $1 in import-get) sleep 5; printf data >"$3"; exit ;; import-stat) echo 4; exit ;; esac')
    import_site_objects(cluster, backend, [*list_paths("bulk", 2000), *reader_paths], b"data")
    cluster.run_firn("hsm", "restore", "-r", cluster.mounts[0] / "bulk")
    wait_for_downloads(backend, slot_count)

    readers = []
    for path in reader_paths:
        time.sleep(0.13)  # Waiting recalls poll for a slot, so their order depends on the phases of their timers.
        readers.append(spawn_reader(cluster, cluster.mounts[0] / path))
    first_index = len(list_downloaded_keys(backend))
    for reader in readers:
        assert_reader_returns(reader, b"data", 150)

    keys = list_downloaded_keys(backend)
    assert max(map(keys.index, reader_paths)) - first_index <= 2 * slot_count
