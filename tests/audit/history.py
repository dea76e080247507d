"""The record of a run: a directory for each group, with a JSON-lines file for each writing process.

A call takes two lines with the same `id`: one before it starts and one after it returns. A call without the second line
belongs to a process that was killed.
"""

import dataclasses
import json
import math
import os
import socket
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any, BinaryIO

# The error of a call that has no second line.
NO_RETURN = "NO_RETURN"
# After these errors a change may be applied at any later time, or never.
INDEFINITE_ERRORS = frozenset({NO_RETURN, "ETIMEDOUT", "ECONNABORTED"})
# Faults, samples and other events belong to this group, whose files are at the top of the history.
EVENT_GROUP = ""
GROUPS_DIRECTORY_NAME = "groups"


@dataclasses.dataclass(eq=False)
class Call:
    operation: str
    start: float
    end: float = math.inf
    arguments: dict[str, Any] = dataclasses.field(default_factory=dict)
    result: Any = None
    error: str | None = None
    # Calls of different groups share no file or name. The prefix up to the first dash names the workload.
    group: str = EVENT_GROUP
    host: str = ""
    mount: str = ""

    def __str__(self) -> str:
        outcome = self.error or str(self.result)[:300]
        interval = f"[{self.start:.4f}, {self.end:.4f}]"
        return f"{interval} {self.host}:{self.mount} {self.group} {self.operation} {self.arguments} -> {outcome}"


@dataclasses.dataclass(frozen=True)
class Violation:
    promise: str  # An identifier from docs/guarantees.md.
    description: str


class HistoryWriter:
    def __init__(self, directory: Path, label: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._host = socket.gethostname()
        self._directory = directory
        self._file_name = f"{label}-{self._host}-{os.urandom(4).hex()}.jsonl"
        self._group = EVENT_GROUP
        self._file: BinaryIO | None = None
        self._call_count = 0

    def write_start(self, operation: str, arguments: dict[str, Any], group: str = EVENT_GROUP, mount: str = "") -> int:
        self._open_file(group)
        self._call_count += 1
        fields = {"operation": operation, "arguments": arguments, "group": group, "host": self._host, "mount": mount}
        self._write_line(self._call_count, start=time.time(), **fields)
        return self._call_count

    def write_end(self, call_id: int, result: Any = None, error: str | None = None) -> None:
        self._write_line(call_id, end=time.time(), result=result, error=error)

    def write_event(self, operation: str, start: float, **arguments: Any) -> None:
        """Records something that began at `start` and has just ended."""
        self._open_file(EVENT_GROUP)
        self._call_count += 1
        fields = {"operation": operation, "arguments": arguments, "host": self._host, "error": None}
        self._write_line(self._call_count, start=start, end=time.time(), **fields)

    def _open_file(self, group: str) -> None:
        if self._file and group == self._group:
            return
        if self._file:
            self._file.close()
        directory = self._directory if group == EVENT_GROUP else self._directory / GROUPS_DIRECTORY_NAME / group
        directory.mkdir(parents=True, exist_ok=True)
        self._group, self._file = group, (directory / self._file_name).open("ab", buffering=0)

    def _write_line(self, call_id: int, **fields: Any) -> None:
        assert self._file
        self._file.write(json.dumps({"id": call_id, **fields}, separators=(",", ":")).encode() + b"\n")


def list_group_files(directories: Iterable[Path]) -> dict[str, list[Path]]:
    files: dict[str, list[Path]] = defaultdict(list)
    for path in sorted(path for directory in directories for path in directory.rglob("*.jsonl")):
        files[path.parent.name if path.parent.parent.name == GROUPS_DIRECTORY_NAME else EVENT_GROUP].append(path)
    return files


def read_calls(paths: Iterable[Path]) -> list[Call]:
    """Returns the calls in the order of their start times."""
    calls: list[Call] = []
    for path in paths:
        fields_by_id: dict[int, dict[str, Any]] = defaultdict(lambda: {"error": NO_RETURN})
        for line in path.read_bytes().split(b"\n")[:-1]:
            fields = json.loads(line)
            fields_by_id[fields.pop("id")].update(fields)
        calls += [Call(**fields) for fields in fields_by_id.values()]
    return sorted(calls, key=lambda call: call.start)


def is_before(first: Call, second: Call, clock_error: float) -> bool:
    """Returns whether `first` certainly returned before `second` started."""
    return first.end + (0 if first.host == second.host else clock_error) < second.start
