"""The duration and the error of each call, against what the faults at that time allow.

A fault is a recorded event with the arguments `kind`, `target` and `scope`. The scope is one of:
  "server"  One server or mover. Nothing may fail.
  "mount"   The mounts listed in `mounts`, as HOST:PATH. Nothing may fail on the others.
  "outage"  Anything more, such as a shard's majority. Calls may fail with EAGAIN or ETIMEDOUT.

The takeover of the `replaced_mounts` allows only that a running `firn` command on them asks to be run again.
"""

import dataclasses
import math
import re
from collections.abc import Iterator

from audit.check_content import DATA_CHANGES, READS
from audit.check_names import CHANGES, FILE_HANDLE_CALLS, MODE_CALLS, MODEL_ERRORS, XATTR_CALLS
from audit.history import INDEFINITE_ERRORS, NO_RETURN, Call, Violation

CALL_TIME_LIMIT = 30
SINGLE_FAULT_TIME_LIMIT = 10
# Reads and `--wait` have no promised limit. This one tells a hang from a wait for the archive.
RESTORE_TIME_LIMIT = 60
# For elections and reconnection after the end of an outage.
RECOVERY_TIME = 5
# A mount that is silent for this long loses its file locks.
SESSION_TIMEOUT = 30
NAMESPACE_CALLS = CHANGES | MODE_CALLS | XATTR_CALLS | {"lookup", "open", "open_permanent", "chdir", "stat", "readdir"}
CHECKED_CALLS = (
    NAMESPACE_CALLS | DATA_CHANGES | READS | {"firn", "increment", "getcwd", "read_tree", "read_size", "fill_quota"}
)
DEAD_MOUNT_ERRORS = frozenset({"ENOTCONN", "ECONNABORTED", NO_RETURN})
KILL_KINDS = frozenset({"kill", "kill_all", "power_loss"})
TAKEOVER_MESSAGE = "has been replaced"
# What another process's request or write can cause.
RACE_MESSAGES = {
    "release": re.compile("No verified archive copy|Device or resource busy"),
    "retire": re.compile("no archive node has volume"),
    "archive": re.compile("cancel|Device or resource busy", re.IGNORECASE),
}


@dataclasses.dataclass
class CallChecker:
    faults: list[Call]
    clock_error: float

    def list_faults(self, call: Call) -> list[Call]:
        end = call.start if call.end == math.inf else call.end
        return [f for f in self.faults if f.start - self.clock_error < end and call.start < f.end + RECOVERY_TIME]

    def is_in_outage(self, call: Call) -> bool:
        return any(is_outage_for(call, fault) for fault in self.list_faults(call))

    def list_own_kills(self, call: Call) -> list[Call]:
        return [f for f in self.list_faults(call) if is_own_fault(call, f) and f.arguments["kind"] in KILL_KINDS]

    def may_have_reached_mount(self, calls_of_group: list[Call], call: Call) -> bool:
        """Returns whether `call`, which gave ENOTCONN, can have started before its mount was killed."""
        errors = (other for other in calls_of_group if other.error in DEAD_MOUNT_ERRORS and other.end < call.start)
        # An error near two kills can come from a descriptor of the earlier mount, so it proves neither.
        observed_kills = [self.list_own_kills(e) for e in errors if (e.host, e.mount) == (call.host, call.mount)]
        return any(
            call.start < kill.end + self.clock_error and [kill] not in observed_kills
            for kill in self.list_own_kills(call)
        )

    def is_deleted_during_session_expiry(self, own_faults: list[Call], call: Call, calls_of_group: list[Call]) -> bool:
        """Returns whether a removal overlaps a long pause or partition. check_names.py checks that no name remains."""
        return any(
            fault.start - self.clock_error < other.end and other.start < min(fault.end, call.end) + self.clock_error
            for fault in own_faults
            if fault.arguments["kind"] in ("pause", "cut_off") and fault.end - fault.start > SESSION_TIMEOUT
            for other in calls_of_group
            if may_have_removed_file(other)
        )

    def check_call(self, call: Call, calls_of_group: list[Call]) -> Iterator[Violation]:
        faults = self.list_faults(call) if call.end < math.inf else [f for f in self.faults if is_within_limit(call, f)]
        own_faults = [fault for fault in faults if is_own_fault(call, fault)]
        own_kinds = {fault.arguments["kind"] for fault in own_faults}
        is_outage = any(is_outage_for(call, fault) for fault in faults)
        is_mount_dead = bool(own_kinds & KILL_KINDS)

        if call.end < math.inf:
            pauses = [fault for fault in own_faults if fault.arguments["kind"] == "pause"]
            paused_time = sum(max(0, min(pause.end, call.end) - max(pause.start, call.start)) for pause in pauses)
            yield from check_duration(call, paused_time, is_outage)
        if call.error in DEAD_MOUNT_ERRORS:
            is_allowed = is_mount_dead
        elif call.error in ("EAGAIN", "ETIMEDOUT"):
            is_allowed = is_outage and not (call.error == "EAGAIN" and call.operation in READS)
        elif call.operation == "increment" and call.error == "EIO":
            is_allowed = any(fault.end - fault.start > SESSION_TIMEOUT for fault in own_faults)
        elif call.operation in FILE_HANDLE_CALLS and call.error == "ESTALE":
            is_allowed = self.is_deleted_during_session_expiry(own_faults, call, calls_of_group)
        elif call.operation == "firn":
            is_retryable = is_outage or self.may_lack_archive(call)
            is_allowed = (
                is_mount_dead
                or (self.is_ended_by_takeover(call) and is_interrupted_result_allowed(call, is_retryable))
                or is_command_result_allowed(call, is_retryable)
            )
        else:
            is_allowed = call.error is None or self.is_race_error(call, calls_of_group)
        if not is_allowed:
            yield Violation("A3", f"no fault or race allows the outcome of {call}")

    def is_ended_by_takeover(self, call: Call) -> bool:
        return (
            call.error is None
            and any(TAKEOVER_MESSAGE in line for line in call.result.get("errors", ()))
            and any(
                f"{call.host}:{call.mount}" in fault.arguments.get("replaced_mounts", ())
                and fault.start - self.clock_error < call.end
                and call.start < fault.end + self.clock_error
                for fault in self.faults
            )
        )

    def may_lack_archive(self, call: Call) -> bool:
        """A release and the commands for volumes need every archive node, and a release needs the mounts too."""
        return not {"release", "volume"}.isdisjoint(call.arguments["command"]) and any(
            fault.start - self.clock_error < call.end and call.start < get_release_refusal_end(fault)
            for fault in self.faults
            if fault.arguments["kind"] != "takeover"
            and (fault.arguments["target"] not in ("meta", "data", "mover") or self.may_lack_handles(fault))
        )

    def may_lack_handles(self, fault: Call) -> bool:
        """Returns whether a new leader may have to wait for a mount that was faulty around `fault`."""
        return fault.arguments["target"] == "meta" and any(
            other.arguments.get("mounts") and other.start < fault.end and fault.start < other.end + SESSION_TIMEOUT
            for other in self.faults
        )

    def is_race_error(self, call: Call, calls_of_group: list[Call]) -> bool:
        if call.operation in ("rename", "rmdir") and call.error == "ESTALE":
            return False
        if call.operation in NAMESPACE_CALLS:
            return call.error in MODEL_ERRORS
        earlier_calls = [other for other in calls_of_group if other.start < call.end + self.clock_error]
        if call.operation in READS and call.error == "ECANCELED":
            cancellations = (other for other in earlier_calls if "cancel" in other.arguments.get("command", ()))
            return any(other.end + self.clock_error > call.arguments["open_time"] for other in cancellations)
        if call.operation in READS and call.error == "ESTALE":
            # Only the removal of a released file allows it. check_hsm.py checks that the file is permanently gone.
            return any(other.operation in ("unlink", "rename") for other in earlier_calls)
        return False


def is_own_fault(call: Call, fault: Call) -> bool:
    return f"{call.host}:{call.mount}" in fault.arguments.get("mounts", ())


def may_have_removed_file(call: Call) -> bool:
    is_removal = call.operation in ("unlink", "rename") or "rm" in call.arguments.get("command", ())
    return is_removal and (call.error is None or call.error in INDEFINITE_ERRORS)


def is_outage_for(call: Call, fault: Call) -> bool:
    return is_own_fault(call, fault) or fault.arguments["scope"] == "outage"


def list_fault_events(events: list[Call]) -> list[Call]:
    """Gives each fault the argument `repair_end` if a `recovery` event follows it."""
    faults: list[Call] = []
    for event in events:
        if event.operation == "fault":
            faults.append(event)
        elif event.operation == "recovery":
            for fault in faults:
                fault.arguments.setdefault("repair_end", event.end)
    return faults


def get_release_refusal_end(fault: Call) -> float:
    """docs/users/errors.md names two refusals that outlast a fault. No other effect lasts longer."""
    arguments = fault.arguments
    if arguments["kind"] in ("wipe", "roll_back") and arguments["target"] == "archive":
        return max(fault.end + RECOVERY_TIME, arguments.get("repair_end", 0))
    if arguments["kind"] in ("kill_all", "power_loss") and arguments.get("mounts"):
        return fault.end + RECOVERY_TIME + SESSION_TIMEOUT  # The new leaders wait for the dead mounts' sessions.
    return fault.end + RECOVERY_TIME


def is_within_limit(call: Call, fault: Call) -> bool:
    """Returns whether a call that never returned can have been running during `fault`."""
    return fault.start - get_time_limit(call, is_outage=True) < call.start < fault.end + RECOVERY_TIME


def get_time_limit(call: Call, is_outage: bool) -> float:
    if call.operation == "increment":
        return math.inf  # A wait for a file lock has no limit. One that never ends fails its process.
    if call.operation in NAMESPACE_CALLS or call.operation == "read_size":
        return CALL_TIME_LIMIT if is_outage else SINGLE_FAULT_TIME_LIMIT
    return CALL_TIME_LIMIT if call.operation in DATA_CHANGES else RESTORE_TIME_LIMIT


def check_duration(call: Call, paused_time: float, is_outage: bool) -> Iterator[Violation]:
    limit = get_time_limit(call, is_outage)
    if call.end - call.start - paused_time > limit:
        promise = "A2" if limit == SINGLE_FAULT_TIME_LIMIT else "A1"
        yield Violation(promise, f"took {call.end - call.start:.1f} s, limit {limit} s: {call}")


def is_command_result_allowed(call: Call, is_retryable: bool) -> bool:
    if call.error or call.result["status"] not in (0, 1, 75):
        return False
    command = call.arguments["command"]
    if call.result["status"] == 0 or command[0] in ("status", "fsck"):
        return True  # check_hsm.py judges the last of these reports.
    if call.result["status"] == 75:
        return is_retryable
    if command[0] == "undelete":
        return True  # administration.py judges a refusal by the age of the deletion.
    # Nothing races with the commands of a batch.
    race_pattern = RACE_MESSAGES.get(command[1]) if not call.group.startswith(("restores", "undelete")) else None
    return all(
        (race_pattern and race_pattern.search(line)) or (is_retryable and re.search("unavailable|timed out", line))
        for line in call.result["errors"]
    )


def is_interrupted_result_allowed(call: Call, is_retryable: bool) -> bool:
    """A command that a takeover has ended exits with 75, or with 1 if a path had failed before for an allowed cause."""
    errors = [line for line in call.result["errors"] if TAKEOVER_MESSAGE not in line]
    if call.result["status"] != 1 or not errors:
        return bool(call.result["status"] == 75)
    return is_command_result_allowed(dataclasses.replace(call, result=call.result | {"errors": errors}), is_retryable)


def check_calls(calls: list[Call], faults: list[Call], clock_error: float) -> Iterator[Violation]:
    checker = CallChecker(faults, clock_error)
    for call in calls:
        if call.operation in CHECKED_CALLS:
            yield from checker.check_call(call, calls)
