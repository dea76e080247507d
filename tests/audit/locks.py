"""Counters that processes increment under file locks for the whole run, and the check that no increment is lost."""

import fcntl
import os
import random
from collections import defaultdict
from collections.abc import Iterator

from audit.client import Client
from audit.history import Call, Violation, is_before

GROUP = "locks"
LOCK_FUNCTIONS = {"flock": fcntl.flock, "fcntl": fcntl.lockf}
COUNTER_SIZE = 8


def increment_counter(client: Client, name: str) -> None:
    """Records the value that it read. Only the unlock commits the new one."""
    with client.enter_group(GROUP) as root:
        directory = client.open_permanent_directory(root, GROUP)
        descriptor = client.open_or_create_file(directory, name, os.O_RDWR).descriptor

        def increment_under_lock() -> int:
            LOCK_FUNCTIONS[name](descriptor, fcntl.LOCK_EX)
            value = int.from_bytes(os.pread(descriptor, COUNTER_SIZE, 0), "little")
            os.pwrite(descriptor, (value + 1).to_bytes(COUNTER_SIZE, "little"), 0)
            LOCK_FUNCTIONS[name](descriptor, fcntl.LOCK_UN)
            return value

        client.record_call("increment", increment_under_lock, counter=name)


def race_on_locks(client: Client, generator: random.Random) -> None:
    increment_counter(client, generator.choice(list(LOCK_FUNCTIONS)))


def check_increments(calls: list[Call], clock_error: float) -> Iterator[Violation]:
    counters: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        if call.operation == "increment":
            counters[call.arguments["counter"]].append(call)
    for increments in counters.values():
        successes = sorted((call for call in increments if not call.error), key=lambda call: call.result)
        if successes and successes[-1].result >= len(increments):
            yield Violation("D3", f"only {len(increments)} increments were started: {successes[-1]}")
        previous = latest = None
        for call in successes:
            if previous and previous.result == call.result:
                yield Violation("D3", f"two holders of the lock read the same value: {previous} and {call}")
            elif latest and is_before(call, latest, clock_error):
                yield Violation("D3", f"the counter decreased from {call} to {latest}")
            previous, latest = call, max(call, latest or call, key=lambda other: other.start)
