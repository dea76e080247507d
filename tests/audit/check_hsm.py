"""Archive states, durability of requests, the restore counters, and the cluster's state at the end of the run."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator

from audit.batches import BATCH_FILE_COUNT
from audit.history import Call, Violation, is_before
from audit.recorder import list_leftovers

RESTORE_COUNTERS = ("restores_completed", "restores_cancelled", "restores_failed")


def list_successful_commands(calls: list[Call], word: str) -> list[Call]:
    commands = (call for call in calls if call.operation == "firn" and word in call.arguments["command"])
    return [call for call in commands if call.result and call.result["status"] == 0]


def check_states(calls: list[Call]) -> Iterator[Violation]:
    for call in list_successful_commands(calls, "state"):
        for state in call.result["output"]:
            if state["released"] and not state["archived"]:
                yield Violation("H1", f"released without an archive copy: {state} in {call}")


def check_stale_reads(calls: list[Call], clock_error: float) -> Iterator[Violation]:
    """A read may fail with ESTALE only if its file has no name, and such a file never gets one again."""
    stale_reads = {
        call.arguments["inode"]: call for call in calls if call.error == "ESTALE" and "inode" in call.arguments
    }
    for call in calls:
        read = stale_reads.get(call.result[0]) if call.operation in ("lookup", "open", "stat") and call.result else None
        if read and is_before(read, call, clock_error):
            yield Violation("H2", f"{call} found the file of {read}")


def check_restore_batch(calls: list[Call]) -> Iterator[Violation]:
    """One process made these calls, so their order is known. With no action left, each request has had its effect."""
    removals = list_successful_commands(calls, "rm")
    for call in list_successful_commands(calls, "state"):
        states = call.result["output"]
        if any(state["action"] != "none" for state in states):
            continue
        is_after_removal = bool(removals) and removals[0].end < call.start
        expected_count = BATCH_FILE_COUNT // 2 if is_after_removal else BATCH_FILE_COUNT
        if len(states) != expected_count:
            yield Violation("N2", f"{len(states)} files, expected {expected_count}: {call}")
        if any(not state["archived"] or state["dirty"] or state["released"] for state in states):
            yield Violation("H3", f"an acknowledged request was lost: {call}")


def check_counters(calls: list[Call]) -> Iterator[Violation]:
    reports = [call for call in calls if call.operation in ("idle_status", "empty_status") and call.result]
    for first, second in itertools.pairwise(reports):
        completed, cancelled, failed = (
            second.result["hsm"][name] - first.result["hsm"][name] for name in RESTORE_COUNTERS
        )
        counts = f"{completed} completed, {cancelled} cancelled and {failed} failed restores up to {second.end:.0f}"
        if completed < 0 or cancelled < 0 or failed != 0:
            yield Violation("H4", counts)
        between = [call for call in calls if first.end < call.start < second.start]
        if {call.arguments["profile"] for call in between if call.operation == "load"} == {"restores"}:
            requested = BATCH_FILE_COUNT * len(list_successful_commands(between, "restore"))
            if completed + cancelled != requested or cancelled > requested // 2:
                yield Violation("H4", f"{counts}, for {requested} requests, of which half were deleted")


def is_group_removal(call: Call) -> bool:
    return call.operation == "firn" and call.arguments["command"] == ["rm", "-r", call.group]


def check_removals(calls: list[Call]) -> Iterator[Violation]:
    """One host removes and lists the groups, so its clock orders these calls."""
    removal_times = {call.group: call.end for call in list_successful_commands(calls, "rm")[::-1]}
    for call in calls:
        for group in (call.result or []) if call.operation == "list_groups" else []:
            if removal_times.get(group, math.inf) < call.start:
                yield Violation("N2", f"{group} was removed at {removal_times.pop(group)}, and is listed by {call}")


def check_reissued_inodes(calls: list[Call]) -> Iterator[Violation]:
    inodes = Counter(inode for call in calls if call.operation == "new_inodes" for inode in call.arguments["inodes"])
    if reissued := [inode for inode, count in inodes.items() if count > 1]:
        yield Violation("H8", f"two restores of one backup have both issued the inode numbers {reissued}")


def check_completeness(calls: list[Call]) -> Iterator[Violation]:
    """Fails if the history lacks a part, so that a run that checked nothing does not pass."""
    counts = Counter(call.operation for call in calls if not call.error)
    if counts["final_fsck"] < 2 or not counts["empty_status"] or not counts["load"]:
        yield Violation("unchecked", "the history lacks the load or the final reports")
    scanned_groups = {call.group for call in calls if call.operation == "scan_end"}
    for group in {call.group for call in calls if call.operation == "mkdir" and not call.error} - scanned_groups:
        yield Violation("N2", f"the final scan could not read {group}")


def check_reports(calls: list[Call]) -> Iterator[Violation]:
    for call in (call for call in calls if not call.error):
        if call.operation == "final_fsck" and any(call.result.values()):
            yield Violation("G1", f"fsck: {call.result}")
        elif call.operation in ("empty_status", "restored_empty_status") and list_leftovers(call.result):
            yield Violation("G1", f"left after the removal of all files: {list_leftovers(call.result)}")
        elif call.operation == "idle_status" and (call.result["hsm"]["queued"] or call.result["hsm"]["running"]):
            yield Violation("H3", f"requests do not end: {call.result['hsm']}")
        elif call.operation == "load" and call.result["failed_process_count"]:
            yield Violation("A1", f"client processes hung or crashed: {call}")
        elif call.operation == "unreclaimed_space":
            yield Violation("G1", str(call))
        elif call.operation == "crash":
            yield Violation("A4", str(call))
