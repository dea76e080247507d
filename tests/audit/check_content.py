"""Every byte that a read returns, and every size.

A change takes effect between its start and the return of its `write`; if its mount is faulty or cannot commit, by the
return of its fsync or close. A read may return it unless another change to the same bytes lies entirely between it and
the read. A failed change may take effect at any later time.
"""

import dataclasses
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from audit import content
from audit.history import Call, Violation, is_before

READS = frozenset({"read_whole", "read_cells", "read_records"})
DATA_CHANGES = frozenset({"fill", "write", "truncate", "append"})
# Every file starts empty.
CREATION = Call("truncate", start=-math.inf, end=-math.inf, arguments={"end": 0})


@dataclasses.dataclass
class FileChecker:
    changes: list[Call]
    clock_error: float

    def is_committed_before(self, change: Call, call: Call) -> bool:
        return change.error is None and is_before(change, call, self.clock_error)

    def list_visible_changes(self, changes: list[Call], read: Call) -> list[Call]:
        """Returns those of `changes`, which overwrite each other, that can be the last one for `read`."""
        started = [change for change in changes if not is_before(read, change, self.clock_error)]
        committed = [change for change in started if self.is_committed_before(change, read)]
        return [old for old in started if not any(self.is_committed_before(old, new) for new in reversed(committed))]

    def check_whole_read(self, read: Call) -> Iterator[str]:
        size, digest = read.result
        if digest != content.compute_digest(content.generate_bytes(read.arguments["inode"], size)):
            yield "the bytes are not those written to this inode"
        fills = [change for change in self.changes if change.operation == "fill"]
        if size > max((fill.arguments["size"] for fill in fills), default=0):
            yield "the file is longer than what was written"
        if any(self.is_committed_before(fill, read) and size < fill.arguments["size"] for fill in fills):
            yield f"the file is shorter than the committed {fills[0]}"

    def check_cell_read(self, read: Call) -> Iterator[str]:
        cells = [value for value, count in read.result for _ in range(count)]
        changes = [CREATION, *self.changes]
        values_by_changes: dict[tuple[Call, ...], set[int]] = {}
        for index, value in enumerate(cells):
            covering = tuple(change for change in changes if covers_cell(change, index))
            if covering not in values_by_changes:
                visible = self.list_visible_changes(list(covering), read)
                values_by_changes[covering] = {
                    change.arguments.get("write_id", content.ZERO_CELL) for change in visible
                }
            expected = values_by_changes[covering]
            is_torn = isinstance(value, str) and content.is_mixture(bytes.fromhex(value), index, expected)
            is_racing = is_torn and not all(
                self.is_committed_before(change, read)
                for change in covering
                if not is_before(read, change, self.clock_error)
            )
            if value not in expected and not is_racing:
                yield f"cell {index} has the value {value}, expected one of {expected}"
                return
        yield from self.check_cell_count(read, changes, len(cells))

    def check_size_read(self, read: Call) -> Iterator[str]:
        if read.result % content.CELL_SIZE:
            yield "the file ends inside a cell"
        yield from self.check_cell_count(read, [CREATION, *self.changes], read.result // content.CELL_SIZE)

    def check_cell_count(self, read: Call, changes: list[Call], cell_count: int) -> Iterator[str]:
        truncations = [change for change in changes if change.operation == "truncate"]
        resizing = [c for c in changes if c.operation == "truncate" or c.arguments["end"] > cell_count]
        if all(change.arguments["end"] > cell_count for change in self.list_visible_changes(resizing, read)):
            yield f"the file ends after {cell_count} cells, before committed data"
        resizing = [*truncations, *(c for c in changes if c.operation == "write" and c.arguments["end"] >= cell_count)]
        if all(change.arguments["end"] < cell_count for change in self.list_visible_changes(resizing, read)):
            yield f"the file has {cell_count} cells, more than any change explains"

    def check_record_read(self, read: Call) -> Iterator[str]:
        appends = {change.arguments["write_id"]: change for change in self.changes}
        write_ids = read.result
        if len(set(write_ids)) < len(write_ids):
            yield "a record occurs twice"
        if write_ids[-1:] == [content.INCOMPLETE] and any(
            not self.is_committed_before(append, read) and not is_before(read, append, self.clock_error)
            for append in self.changes
        ):
            write_ids = write_ids[:-1]
        if any(key not in appends or is_before(read, appends[key], self.clock_error) for key in write_ids):
            yield "a record is corrupt, incomplete or was never written"
            return
        for key in appends.keys() - set(write_ids):
            if self.is_committed_before(appends[key], read):
                yield f"missing {appends[key]}"
        latest_start = CREATION
        for append in map(appends.__getitem__, write_ids):
            if self.is_committed_before(append, latest_start):
                yield f"{append} is stored after the later {latest_start}"
            if append.start > latest_start.start:
                latest_start = append


READ_CHECKS = {
    "read_whole": FileChecker.check_whole_read,
    "read_cells": FileChecker.check_cell_read,
    "read_size": FileChecker.check_size_read,
}


def covers_cell(change: Call, index: int) -> bool:
    if change.operation == "truncate":
        return bool(change.arguments["end"] <= index)
    return bool(change.arguments["first"] <= index < change.arguments["end"])


def check_common_order(reads: list[Call]) -> Iterator[Violation]:
    """Appends never move, so of any two reads of a file, one is a prefix of the other."""
    longest = max(reads, key=lambda read: len([write_id for write_id in read.result if write_id > 0]))
    for read in reads:
        write_ids = [write_id for write_id in read.result if write_id > 0]
        if write_ids != longest.result[: len(write_ids)]:
            yield Violation("D2", f"the order of records differs between {read} and {longest}")


def check_content(calls: list[Call], clock_error: float, is_in_outage: Callable[[Call], bool]) -> Iterator[Violation]:
    changes: dict[int, list[Call]] = defaultdict(list)
    reads: dict[int, list[Call]] = defaultdict(list)
    for call in calls:
        if call.operation in ("fill", "write", "truncate", "append"):
            end = call.result if call.result and not is_in_outage(call) else call.end
            changes[call.arguments["inode"]].append(dataclasses.replace(call, end=end))
        elif (call.operation in READS or call.operation == "read_size") and not call.error:
            reads[call.arguments["inode"]].append(call)
        elif call.operation == "stat" and not call.error and not call.result[1]:
            reads[call.result[0]].append(call)

    for inode, file_reads in reads.items():
        checker = FileChecker(changes[inode], clock_error)
        for read in file_reads:
            if read.operation == "read_records":
                yield from (Violation("D2", f"{problem}: {read}") for problem in checker.check_record_read(read))
            elif read.operation == "stat":
                yield from check_stat_size(checker, read)
            else:
                yield from (
                    Violation("D1", f"{problem}: {read}") for problem in READ_CHECKS[read.operation](checker, read)
                )
        if record_reads := [read for read in file_reads if read.operation == "read_records"]:
            yield from check_common_order(record_reads)


def check_stat_size(checker: FileChecker, call: Call) -> Iterator[Violation]:
    for fill in checker.changes:
        is_committed_fill = fill.operation == "fill" and checker.is_committed_before(fill, call)
        if is_committed_fill and call.result[3] != fill.arguments["size"]:
            yield Violation("D1", f"the size differs from the committed {fill}: {call}")
