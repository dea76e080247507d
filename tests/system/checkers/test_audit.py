"""A short run of the audit (docs/design/testing.md), and histories with planted faults that its checker must refuse."""

import dataclasses

import pytest

from audit import content, local_run
from audit.administration import check_undelete_batch
from audit.check_calls import check_calls, list_fault_events
from audit.check_hsm import check_completeness, check_counters, check_reissued_inodes, check_removals, check_reports
from audit.check_names import check_names
from audit.check_resources import GROWTH_LIMITS, check_resources
from audit.checker import check_group, check_history, summarize_report
from audit.history import Call, HistoryWriter
from audit.quota_limits import check_filled_quota
from support.marks import requires_root

ROOT = 1
FAULTS = [
    ("kill", "meta"),
    ("wipe", "data"),
    ("cut_off", "meta"),
    ("kill", "mover"),
    ("kill", "mount"),
    ("kill_all", "all"),
]


@requires_root
@pytest.mark.load
@pytest.mark.cluster_options(**local_run.CLUSTER_OPTIONS)
def test_history_under_faults_has_no_violation(stopped_cluster):
    history_directory = stopped_cluster.scratch_directory / "history"
    durations = {"restores": 4, "races": 25}
    local_run.record_local_run(
        stopped_cluster, history_directory, durations, FAULTS, seed=1, max_fault_duration=1.5, purge_delay=0.001
    )
    report = check_history([history_directory])
    assert not report.violations, "\n".join([*map(str, report.violations[:10]), *summarize_report(report)])
    fault_kinds = [event.arguments["kind"] for event in report.events if event.operation == "fault"]
    assert len(fault_kinds) - fault_kinds.count("snapshot") >= 3


def make_call(operation, result=None, error=None, **arguments):
    return Call(operation, 0, 0, arguments, result, error)


def make_rename(name, new_name, error=None):
    return make_call(
        "rename", None, error, parent=ROOT, name=name, new_parent=ROOT, new_name=new_name, may_replace=True
    )


def make_digest(inode, size):
    return [size, content.compute_digest(content.generate_bytes(inode, size))]


def make_state(**fields):
    state = {"archived": True, "dirty": False, "released": False, "action": "none"} | fields
    return {"status": 0, "errors": [], "output": [state] * 24}


VALID_CALLS = {
    "create": make_call("create", [10, False], parent=ROOT, name="a"),
    "fill": make_call("fill", inode=10, size=100),
    "create_again": make_call("create", error="EEXIST", parent=ROOT, name="a"),
    "rename": make_rename("a", "b"),
    "rename_again": make_rename("a", "b", "ENOENT"),
    "read_renamed": make_call("read_whole", make_digest(10, 100), inode=10),
    "link": make_call("link", inode=10, parent=ROOT, name="c"),
    "stat": make_call("stat", [10, False, 2, 100], parent=ROOT, name="b"),
    "read_whole": make_call("read_whole", make_digest(10, 100), inode=10),
    "timed_out_unlink": make_call("unlink", error="ETIMEDOUT", parent=ROOT, name="c"),
    "timed_out_increment": make_call("increment", error="ETIMEDOUT", counter="flock"),
    "readdir": make_call("readdir", [["b", 10]], parent=ROOT),
    "lookup": make_call("lookup", error="ENOENT", parent=ROOT, name="c"),
    "old_write": make_call("write", inode=11, write_id=1, first=0, end=4),
    "new_write": make_call("write", inode=11, write_id=2, first=2, end=6),
    "truncate": make_call("truncate", inode=11, end=5),
    "read_cells": make_call("read_cells", [[1, 2], [2, 3]], inode=11),
    "read_size": make_call("read_size", 5 * content.CELL_SIZE, inode=11),
    "first_append": make_call("append", inode=12, write_id=3),
    "second_append": make_call("append", inode=12, write_id=4),
    "read_records": make_call("read_records", [3, 4], inode=12),
    "search": make_call("search", inode=ROOT),
    "chmod": make_call("chmod", inode=ROOT, mode=0o700),
    "fstat": make_call("fstat", 0o700, inode=ROOT),
    "search_again": make_call("search", error="EACCES", inode=ROOT),
    "setxattr": make_call("setxattr", value="new"),
    "getxattr": make_call("getxattr", "new"),
    "first_increment": make_call("increment", 0, counter="flock"),
    "second_increment": make_call("increment", 1, counter="flock"),
    "state": make_call("firn", make_state(), command=["hsm", "state"]),
}


def list_violated_promises(group="names", **changes):
    """Runs VALID_CALLS one after the other, 100 s apart, with an outage during each call that times out."""
    calls = {}
    for index, (name, call) in enumerate(VALID_CALLS.items()):
        fields = dict(changes.get(name, {}))
        times = {"start": index * 100, "end": index * 100 + fields.pop("duration", 1)}
        arguments = call.arguments | {"open_time": times["start"]}
        calls[name] = dataclasses.replace(call, group=group, arguments=arguments, **times, **fields)
    outage = {"kind": "kill_all", "scope": "outage"}
    faults = [dataclasses.replace(call, arguments=outage) for name, call in calls.items() if "timed_out" in name]
    return {violation.promise for violation in check_group(group, list(calls.values()), faults, 0)}


def test_checker_accepts_a_valid_history():
    assert list_violated_promises() == list_violated_promises("restores") == set()


@pytest.mark.parametrize(("operation", "expected"), [("create", set()), ("mkdir", {"N1"})])
def test_only_a_create_may_have_taken_effect_after_enotconn(operation, expected):
    failed = Call(operation, 0, 1, {"parent": ROOT, "name": "a"}, error="ENOTCONN")
    removal = Call("unlink", 2, 3, {"parent": ROOT, "name": "a"})
    assert {violation.promise for violation in check_names([failed, removal], 0, lambda _: True)} == expected


@pytest.mark.parametrize(("operation", "expected"), [("lookup", set()), ("unlink", {"N1"})])
def test_create_takes_no_effect_after_it_has_given_enotconn(operation, expected):
    arguments = {"parent": ROOT, "name": "a"}
    calls = [Call("create", 0, 1, arguments, error="ENOTCONN"), Call("lookup", 2, 3, arguments, error="ENOENT")]
    calls.append(Call(operation, 4, 5, arguments, error="ENOENT" if operation == "lookup" else None))
    assert {violation.promise for violation in check_names(calls, 0, lambda _: True)} == expected


def make_mount_fault(kind, start, end, mount="faulty"):
    return Call("fault", start, end, {"kind": kind, "target": "mount", "scope": "mount", "mounts": [f":{mount}"]})


@pytest.mark.parametrize(
    ("kill_intervals", "error_time", "expected"),
    [
        ([(10, 14)], 13, set()),
        ([(10, 14)], 11, {"N1"}),
        ([(10, 11)], 13, {"N1"}),
        ([(8, 9), (10, 14)], 11, set()),
    ],
    ids=["before_first_error", "after_first_error", "after_remount", "after_error_of_earlier_mount"],
)
def test_create_takes_no_effect_if_its_mount_was_already_dead(kill_intervals, error_time, expected):
    arguments = {"parent": ROOT, "name": "a"}
    calls = [
        Call("lookup", error_time, error_time, arguments, error="ENOTCONN", mount="faulty"),
        Call("create", 12, 13, arguments, error="ENOTCONN", mount="faulty"),
        Call("unlink", 20, 21, arguments),
    ]
    faults = [make_mount_fault("kill", *interval) for interval in kill_intervals]
    assert {violation.promise for violation in check_group("names", calls, faults, 0)} == expected


@pytest.mark.parametrize(
    ("fault", "removed_name", "removal_time", "expected"),
    [
        (make_mount_fault("pause", 10, 45), "a", 20, set()),
        (make_mount_fault("cut_off", 10, 45), "a", 20, set()),
        (make_mount_fault("pause", 19, 45), "a", 20, {"A3"}),
        (make_mount_fault("slow_link", 10, 45), "a", 20, {"A3"}),
        (make_mount_fault("pause", 10, 45, mount="other"), "a", 20, {"A3"}),
        (make_mount_fault("pause", 10, 45), "a", 5, {"A3"}),
        (make_mount_fault("pause", 10, 45), "a", 50, {"A3", "N1"}),
        (make_mount_fault("pause", 10, 45), "b", 20, {"N1"}),
    ],
    ids=["paused", "cut_off", "short", "slow", "other_mount", "earlier_removal", "later_removal", "other_file"],
)
def test_write_gives_estale_only_if_its_file_was_deleted_during_a_long_fault(
    fault, removed_name, removal_time, expected
):
    calls = [
        Call("create", 0, 1, {"parent": ROOT, "name": "a"}, [10, False]),
        Call("create", 2, 3, {"parent": ROOT, "name": "b"}, [11, False]),
        Call("unlink", removal_time, removal_time + 1, {"parent": ROOT, "name": removed_name}),
        Call("fill", 45, 46, {"inode": 10, "size": 100}, error="ESTALE", mount="faulty"),
    ]
    calls.sort(key=lambda call: call.start)
    assert {violation.promise for violation in check_group("names", calls, [fault], 0)} == expected


PLANTED_FAULTS = {
    "two_exclusive_creates": ("N1", "create_again", {"error": None, "result": [13, False]}),
    "two_equal_renames": ("N1", "rename_again", {"error": None}),
    "lost_rename": ("N1", "stat", {"error": "ENOENT", "result": None}),
    "wrong_link_count": ("N1", "stat", {"result": [10, False, 1, 100]}),
    "skipped_entry": ("N1", "readdir", {"result": []}),
    "resurrected_name": ("N1", "lookup", {"error": None, "result": [10, False]}),
    "applied_after_eagain": ("N1", "timed_out_unlink", {"error": "EAGAIN"}),
    "stale_mode": ("N1", "fstat", {"result": 0o755}),
    "search_after_denial": ("N1", "search_again", {"error": None}),
    "denial_before_chmod": ("N1", "search", {"error": "EACCES"}),
    "listing_denied_to_root": ("N1", "readdir", {"error": "EACCES", "result": None}),
    "lost_xattr": ("N1", "getxattr", {"result": ""}),
    "stale_size": ("D1", "stat", {"result": [10, False, 2, 0]}),
    "bytes_of_another_file": ("D1", "read_whole", {"result": make_digest(11, 100)}),
    "short_file": ("D1", "read_whole", {"result": make_digest(10, 99)}),
    "lost_overwrite": ("D1", "read_cells", {"result": [[1, 4], [2, 1]]}),
    "zeros_for_data": ("D1", "read_cells", {"result": [[0, 2], [2, 3]]}),
    "corrupt_cell": ("D1", "read_cells", {"result": [[1, 2], ["ab" * 512, 1], [2, 2]]}),
    "early_end": ("D1", "read_cells", {"result": [[1, 2], [2, 2]]}),
    "lost_truncate": ("D1", "read_cells", {"result": [[1, 2], [2, 3], [0, 1]]}),
    "stale_cell_count": ("D1", "read_size", {"result": 6 * content.CELL_SIZE}),
    "lost_append": ("D2", "read_records", {"result": [4]}),
    "repeated_append": ("D2", "read_records", {"result": [3, 4, 4]}),
    "reordered_appends": ("D2", "read_records", {"result": [4, 3]}),
    "corrupt_record": ("D2", "read_records", {"result": [3, 4, content.CORRUPT]}),
    "two_lock_holders": ("D3", "second_increment", {"result": 0}),
    "decreasing_counter": ("D3", "first_increment", {"result": 2}),
    "excessive_counter": ("D3", "second_increment", {"result": 3}),
    "lock_lost_without_fault": ("A3", "second_increment", {"error": "EIO", "result": None}),
    "resurrected_file": ("H2", "read_renamed", {"error": "ESTALE", "result": None}),
    "slow_call_in_outage": ("A1", "timed_out_unlink", {"duration": 31}),
    "slow_call": ("A2", "lookup", {"duration": 11}),
    "error_without_fault": ("A3", "lookup", {"error": "EAGAIN"}),
    "stale_rename": ("A3", "rename_again", {"error": "ESTALE"}),
    "purged_copy": ("A3", "read_whole", {"error": "EIO", "result": None}),
    "cancelled_by_no_one": ("A3", "read_whole", {"error": "ECANCELED", "result": None}),
    "released_without_copy": ("H1", "state", {"result": make_state(archived=False, released=True)}),
}


@pytest.mark.parametrize(("promise", "name", "fields"), PLANTED_FAULTS.values(), ids=PLANTED_FAULTS)
def test_checker_finds_planted_fault(promise, name, fields):
    assert list_violated_promises(**{name: fields}) == {promise}


@pytest.mark.parametrize(
    ("target", "time", "expected"), [("archive", 19, []), ("archive", 21, ["A3"]), ("data", 19, ["A3"])]
)
def test_checker_accepts_refused_release_only_until_archive_is_rebuilt(target, time, expected):
    events = [Call("fault", 0, 1, {"kind": "wipe", "target": target, "scope": "server"}), Call("recovery", 1, 20)]
    release = Call("firn", time, time, {"command": ["hsm", "release"]}, {"status": 75})
    assert [violation.promise for violation in check_calls([release], list_fault_events(events), 0)] == expected


@pytest.mark.parametrize(
    ("target", "expected"), [("archive", []), ("mount", []), ("meta", ["A3"]), ("data", ["A3"]), ("mover", ["A3"])]
)
def test_checker_accepts_refused_release_only_without_an_archive_node_or_a_mount(target, expected):
    fault = Call("fault", 0, 2, {"kind": "pause", "target": target, "scope": "server"})
    release = Call("firn", 1, 1, {"command": ["hsm", "release"]}, {"status": 75})
    assert [violation.promise for violation in check_calls([release], [fault], 0)] == expected


@pytest.mark.parametrize(("time", "expected"), [(35, []), (37, ["A3"])])
def test_checker_accepts_refused_release_only_until_dead_sessions_end(time, expected):
    fault = Call("fault", 0, 1, {"kind": "kill_all", "target": "all", "scope": "outage", "mounts": ["host:/mnt"]})
    release = Call("firn", time, time, {"command": ["hsm", "release"]}, {"status": 75})
    assert [violation.promise for violation in check_calls([release], [fault], 0)] == expected


def test_checker_allows_a_takeover_to_end_only_the_running_commands_of_its_mount():
    takeover = {"kind": "takeover", "target": "mount", "scope": "server", "replaced_mounts": ["host:/mnt"]}
    result = {"status": 75, "errors": ["The process of the mount has been replaced; run the command again"]}
    command = Call("firn", 1, 1, {"command": ["hsm", "release"]}, result, host="host", mount="/mnt")

    def count_violations(**changes):
        return len(list(check_calls([dataclasses.replace(command, **changes)], [Call("fault", 0, 2, takeover)], 0)))

    assert count_violations() == 0
    assert count_violations(mount="/other") == count_violations(start=3, end=3) == 1
    assert count_violations(result=result | {"errors": ["unavailable"]}) == 1
    assert count_violations(result=result | {"status": 1}) == 1
    raced = {"status": 1, "errors": ["file: No verified archive copy", *result["errors"]]}
    assert count_violations(result=raced) == 0
    assert count_violations(result=raced, mount="/other") == 1
    assert count_violations(result=raced | {"errors": ["file: Input/output error", *result["errors"]]}) == 1
    for error in ("EAGAIN", "ETIMEDOUT", "ENOTCONN"):
        assert count_violations(operation="stat", error=error) == 1


@pytest.mark.parametrize(("faulty_mount", "expected"), [("writer", set()), ("other", {"D1"})])
def test_checker_expects_uncommitted_write_unless_its_mount_is_faulty(faulty_mount, expected):
    write = Call("write", 0, 5, {"inode": 10, "write_id": 1, "first": 0, "end": 1}, result=1, mount="writer")
    read = Call("read_cells", 2, 3, {"inode": 10, "open_time": -1}, result=[], mount="reader")
    fault = Call("fault", 0, 5, {"kind": "pause", "target": "mount", "scope": "mount", "mounts": [f":{faulty_mount}"]})
    assert {violation.promise for violation in check_group("data", [write, read], [fault], 0)} == expected


@pytest.mark.parametrize(
    ("stored_size", "is_synced", "limit", "expected"),
    [(10, True, 10, []), (4, False, 10, []), (4, True, 10, ["D1"]), (11, False, 20, ["D1"]), (10, True, 9, ["Q1"])],
)
def test_checker_judges_writes_at_a_quota(stored_size, is_synced, limit, expected):
    fill = make_call("fill_quota", [{"inode": 10, "written_size": 10, "is_synced": is_synced}], limit=limit)
    tree = make_call("read_tree", {"files": {"files/0": [10, *make_digest(10, stored_size)]}})
    assert [violation.promise for violation in check_filled_quota([fill, tree])] == expected


def test_checker_finds_inode_number_that_two_restores_issue():
    calls = [make_call("new_inodes", inodes=inodes) for inodes in ([1, 2], [3, 4], [4, 5])]
    assert [len(list(check_reissued_inodes(calls[:count]))) for count in (2, 3)] == [0, 1]


def test_checker_finds_lost_request():
    assert list_violated_promises("restores", state={"result": make_state(released=True)}) == {"H3"}


@pytest.mark.parametrize(("completed", "expected"), [(20, []), (19, ["H4"]), (21, ["H4"])])
def test_checker_counts_each_restore_once(completed, expected):
    def make_status(start, completed, cancelled):
        counters = {"restores_completed": completed, "restores_cancelled": cancelled, "restores_failed": 0}
        return Call("idle_status", start, start, result={"hsm": counters})

    load = Call("load", 1, 3, {"profile": "restores"})
    restore = Call("firn", 2, 2, {"command": ["hsm", "restore"]}, {"status": 0})
    calls = [make_status(0, 0, 0), load, restore, make_status(4, completed, 4)]
    assert [violation.promise for violation in check_counters(calls)] == expected


def make_command(start, *command, status=0, output=()):
    return Call("firn", start, start, {"command": list(command)}, {"status": status, "output": output}, group="group")


@pytest.mark.parametrize(
    ("changed_file", "status", "age", "byte_count", "expected"),
    [
        ([200, *make_digest(0, 10)], 0, 1, 240, set()),
        (None, 1, 6, 230, set()),
        (None, 1, 4, 230, {"H7"}),
        (None, 0, 6, 230, {"H7"}),
        ([0, *make_digest(0, 10)], 0, 1, 240, {"H7"}),
        ([200, *make_digest(1, 10)], 0, 1, 240, {"H7"}),
        ([200, *make_digest(0, 10)], 0, 1, 230, {"Q1"}),
    ],
    ids=["complete", "expired", "early_refusal", "silent_loss", "old_fid", "other_content", "wrong_usage"],
)
def test_checker_judges_undelete_and_usage(changed_file, status, age, byte_count, expected):
    before = {f"removed/{index}": [index, *make_digest(index, 10)] for index in range(24)}
    after = {path: [inode + 100, *digest] for path, (inode, *digest) in before.items()} | {"removed/0": changed_file}
    after = {path: file for path, file in after.items() if file}
    usage = {"kind": "project", "id": ROOT, "files": len(after) + 2, "bytes": byte_count}
    calls = [
        Call("read_tree", 0, 0, {"purge_delay": 5}, {"files": before}),
        make_command(1, "rm"),
        make_command(1 + age, "undelete", status=status),
        Call("read_tree", 10, 10, result={"inode": ROOT, "directory_count": 2, "files": after}),
        make_command(11, "quota", "report", output=[usage]),
    ]
    assert {violation.promise for violation in check_undelete_batch(calls)} == expected


def test_checker_finds_leak_and_incomplete_history():
    calls = [make_call("final_fsck", {"errors": [], "leaked_chunks": 1})]
    assert [violation.promise for violation in check_reports(calls)] == ["G1"]
    assert [violation.promise for violation in check_completeness(calls)] == ["unchecked"]


@pytest.mark.parametrize(("listing_time", "expected"), [(1, []), (3, ["N2"])])
def test_checker_finds_removed_group_in_later_listing(listing_time, expected):
    removal = Call("firn", 0, 2, {"command": ["rm", "-r", "tree-1"]}, {"status": 0}, group="tree-1")
    listing = Call("list_groups", listing_time, listing_time, result=["tree-1"])
    assert [violation.promise for violation in check_removals([removal, listing])] == expected


def test_checker_combines_the_files_of_a_group_from_several_hosts(tmp_path):
    for inode in (10, 11):
        writer = HistoryWriter(tmp_path / f"host-{inode}", "test")
        writer.write_end(writer.write_start("create", {"parent": ROOT, "name": "a"}, "names-1"), [inode, False])
    assert "N1" in {violation.promise for violation in check_history([tmp_path]).violations}


def list_resource_violations(get_values):
    """`get_values` maps a time from 0 to 99 to a sample of the process that must not restart."""
    samples = [Call("sample", time, time, {"meta-2": {"pid": 1} | get_values(time)}) for time in range(100)]
    period = Call("steady_period", 0, 100, {"names": ["meta-2"]})
    return [violation.promise for violation in check_resources([*samples, period])]


@pytest.mark.parametrize("resource", GROWTH_LIMITS)
def test_checker_finds_growth_but_accepts_warm_up_and_spikes(resource):
    assert list_resource_violations(lambda time: {resource: 1000 + 15 * time}) == ["G3"]
    assert list_resource_violations(lambda time: {resource: 9000 if time == 90 else 40 * min(time, 25)}) == []


def test_checker_refuses_restart_that_hides_growth():
    assert list_resource_violations(lambda time: {"pid": time // 25, "resident_MiB": time % 25}) == ["unchecked"]
