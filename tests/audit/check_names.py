"""Linearizability of the calls on names of one group.

A depth-first search looks for an order of the calls that respects real time and in which a sequential file system gives
the recorded results. A change with an indefinite error may come at any point after its start, or be left out.
"""

import dataclasses
import math
import stat
from collections.abc import Callable, Iterator
from typing import NamedTuple

from audit import main_job
from audit.check_content import DATA_CHANGES
from audit.client import DIRECTORY_MODE
from audit.history import INDEFINITE_ERRORS, Call, Violation

MAX_BACKTRACK_COUNT = 50_000
CHANGES = frozenset({"create", "open_or_create", "mkdir", "rmdir", "unlink", "link", "rename", "chmod", "setxattr"})
# These errors are statements about the namespace. check_calls.py judges all others.
MODEL_ERRORS = frozenset({"ENOENT", "EEXIST", "ENOTEMPTY", "EINVAL", "ESTALE", "EACCES"})
MODE_CALLS = frozenset({"chmod", "fstat", "search"})
XATTR_CALLS = frozenset({"setxattr", "getxattr"})
# Reads are left out, because check_hsm.py judges their ESTALE.
FILE_HANDLE_CALLS = DATA_CHANGES | {"read_size"}


class Node(NamedTuple):
    # Negative while the call that created the inode has not told its number and no other call has seen it.
    inode: int
    is_directory: bool


class Namespace(NamedTuple):
    entries: frozenset[tuple[tuple[int, str], Node]] = frozenset()  # By (parent inode, name).
    assigned_inodes: frozenset[int] = frozenset()  # Have replaced a negative number. Inodes are never reused.
    mode: int = DIRECTORY_MODE  # MODE_CALLS act on only one directory of a group.
    xattr: str = ""  # So do XATTR_CALLS.


@dataclasses.dataclass(eq=False)
class Step:
    """One atomic part of a call."""

    call: Call
    get_successors: Callable[[Namespace], Iterator[Namespace]]

    def get_end(self) -> float:
        return math.inf if self.call.error in INDEFINITE_ERRORS else self.call.end

    def is_observation(self) -> bool:
        return self.call.error in MODEL_ERRORS or self.call.operation not in CHANGES


class Model:
    def __init__(self, calls: list[Call], may_have_reached_mount: Callable[[Call], bool]) -> None:
        self._may_have_reached_mount = may_have_reached_mount
        parents = [call.arguments["parent"] for call in calls if "parent" in call.arguments]
        # The directories that exist before the group's first call, and are never removed.
        self._roots = set(parents if calls and calls[0].group.startswith(main_job.TOP_NAME) else parents[:1])
        self._created_inodes = {call.result[0] for call in calls if call.operation == "create" and not call.error}
        self._names = {call.arguments[key] for call in calls for key in ("name", "new_name") if key in call.arguments}
        self._placeholder = 0

    def list_steps(self, call: Call) -> list[Step]:
        is_indefinite_change = call.error in INDEFINITE_ERRORS and call.operation in CHANGES
        # The kernel follows CREATE with a request for the permission check, and the mount can die between the two.
        is_create = call.operation in ("create", "open_or_create")
        if call.error == "ENOTCONN" and is_create and self._may_have_reached_mount(call):
            self._placeholder -= 1
            inode = self._placeholder
            return [Step(call, lambda namespace: iter([*self._apply_change(call, inode, namespace), namespace]))]
        if call.error and call.error not in MODEL_ERRORS and not is_indefinite_change:
            return []
        if call.operation in MODE_CALLS:
            return [Step(call, lambda namespace: apply_mode_call(call, namespace))]
        if call.operation in XATTR_CALLS:
            return [Step(call, lambda namespace: apply_xattr_call(call, namespace))]
        if call.operation == "open_permanent":
            return [Step(call, lambda _: iter(()))] if call.error else []
        if call.error == "ESTALE":
            return self._list_stale_steps(call)
        if call.operation == "readdir":
            return self._list_readdir_steps(call)
        if call.operation in CHANGES:
            self._placeholder -= 1
            placeholder = self._placeholder
            return [Step(call, lambda namespace: self._apply_change(call, placeholder, namespace))]
        if call.operation not in ("lookup", "open", "chdir", "stat"):
            return []
        if call.error not in (None, "ENOENT"):
            return [Step(call, lambda _: iter(()))]
        steps = [self._make_lookup_step(call, call.arguments["name"], call.result[0] if call.result else None)]
        if call.operation == "stat" and call.result and not call.result[1]:
            steps.append(Step(call, lambda namespace: self._observe_link_count(call, namespace)))
        return steps

    def _list_stale_steps(self, call: Call) -> list[Step]:
        """ESTALE changes nothing, and says that a handle's inode is gone. check_calls.py judges renames and rmdirs."""
        has_handle = "parent" in call.arguments or call.operation in FILE_HANDLE_CALLS
        if not has_handle or call.operation in ("rename", "rmdir"):
            return []
        inodes = [call.arguments[key] for key in ("parent", "inode") if key in call.arguments]

        def observe_removal(namespace: Namespace) -> Iterator[Namespace]:
            if not all(self._has_inode(inode, dict(namespace.entries)) for inode in inodes):
                yield namespace

        return [Step(call, observe_removal)]

    def _list_readdir_steps(self, call: Call) -> list[Step]:
        """A listing is not atomic: each name, listed or not, must be right at some moment of the call."""
        if call.error not in (None, "ENOENT"):
            return [Step(call, lambda _: iter(()))]
        listing = call.result or []
        absent_names = self._names - {name for name, _ in listing}
        return [self._make_lookup_step(call, *entry) for entry in [*listing, *((name, None) for name in absent_names)]]

    def _make_lookup_step(self, call: Call, name: str, inode: int | None) -> Step:
        return Step(call, lambda namespace: self._observe_entry((call.arguments["parent"], name), inode, namespace))

    def _observe_entry(self, key: tuple[int, str], inode: int | None, namespace: Namespace) -> Iterator[Namespace]:
        node = dict(namespace.entries).get(key)
        if inode == (node.inode if node else None):
            yield namespace
        elif node and inode and node.inode < 0 and self._is_unused(inode, namespace):
            assigned = node._replace(inode=inode)
            entries = frozenset((key, assigned if other == node else other) for key, other in namespace.entries)
            yield namespace._replace(entries=entries, assigned_inodes=namespace.assigned_inodes | {inode})

    def _is_unused(self, inode: int, namespace: Namespace) -> bool:
        return inode not in self._created_inodes and inode not in namespace.assigned_inodes

    @staticmethod
    def _observe_link_count(call: Call, namespace: Namespace) -> Iterator[Namespace]:
        if sum(node.inode == call.result[0] for _, node in namespace.entries) == call.result[2]:
            yield namespace

    def _apply_change(self, call: Call, placeholder: int, namespace: Namespace) -> Iterator[Namespace]:
        entries = dict(namespace.entries)
        key = (call.arguments["parent"], call.arguments["name"])
        assigned_inodes = namespace.assigned_inodes
        if call.operation == "open_or_create" and call.result:
            if key in entries:
                yield from self._observe_entry(key, call.result[0], namespace)
                return
            if not self._is_unused(call.result[0], namespace):
                return
            assigned_inodes |= {call.result[0]}
        errors = self._change_entries(call, placeholder, entries)
        if call.error in errors:
            yield namespace
        elif not errors and call.error not in MODEL_ERRORS:
            yield namespace._replace(entries=frozenset(entries.items()), assigned_inodes=assigned_inodes)

    def _change_entries(self, call: Call, placeholder: int, entries: dict[tuple[int, str], Node]) -> set[str]:
        """Applies the call to `entries`, unless it returns the errors that POSIX allows instead."""
        key = (call.arguments["parent"], call.arguments["name"])
        if call.operation == "rename":
            return self._rename_entry(call, key, entries)
        if call.operation in ("unlink", "rmdir"):
            if key not in entries:
                return {"ENOENT"}
            return {"ENOTEMPTY"} if has_children(entries.pop(key), entries) else set()
        errors = {"EEXIST"} if key in entries else set()
        if not self._has_inode(key[0], entries) or not self._has_inode(call.arguments.get("inode", key[0]), entries):
            errors.add("ENOENT")
        inode = call.arguments.get("inode", call.result[0] if call.result else placeholder)
        entries[key] = Node(inode, call.operation == "mkdir")
        return errors

    def _rename_entry(self, call: Call, key: tuple[int, str], entries: dict[tuple[int, str], Node]) -> set[str]:
        new_key = (call.arguments["new_parent"], call.arguments["new_name"])
        source, target = entries.get(key), entries.get(new_key)
        conditions = {
            "ENOENT": not source or not self._has_inode(new_key[0], entries),
            "EEXIST": target and not call.arguments["may_replace"],
            "EINVAL": source and is_ancestor(source.inode, new_key[0], entries),
            "ENOTEMPTY": target and target != source and has_children(target, entries),
        }
        if source != target and source:
            entries[new_key] = entries.pop(key)
        return {error for error, holds in conditions.items() if holds}

    def _has_inode(self, inode: int, entries: dict[tuple[int, str], Node]) -> bool:
        return inode in self._roots or any(node.inode == inode for node in entries.values())


def apply_mode_call(call: Call, namespace: Namespace) -> Iterator[Namespace]:
    if call.operation == "chmod":
        if call.error not in MODEL_ERRORS:
            yield namespace._replace(mode=call.arguments["mode"])
    elif call.operation == "fstat":
        if call.result == namespace.mode:
            yield namespace
    elif call.error == (None if namespace.mode & stat.S_IXOTH else "EACCES"):
        yield namespace


def apply_xattr_call(call: Call, namespace: Namespace) -> Iterator[Namespace]:
    if call.operation == "setxattr":
        if call.error not in MODEL_ERRORS:
            yield namespace._replace(xattr=call.arguments["value"])
    elif call.result == namespace.xattr:
        yield namespace


def has_children(node: Node, entries: dict[tuple[int, str], Node]) -> bool:
    return any(parent == node.inode for parent, _ in entries)


def is_ancestor(ancestor: int, directory: int | None, entries: dict[tuple[int, str], Node]) -> bool:
    parents = {node.inode: parent for (parent, _), node in entries.items()}
    while directory is not None and directory != ancestor:
        directory = parents.get(directory)
    return directory == ancestor


class Configuration(NamedTuple):
    """Of the steps in the order of their start times, all below `next_index` but `skipped` have taken effect."""

    namespace: Namespace
    next_index: int = 0
    skipped: frozenset[Step] = frozenset()


@dataclasses.dataclass
class Search:
    steps: list[Step]
    clock_error: float

    def list_ready_steps(self, configuration: Configuration) -> tuple[list[Step], Configuration]:
        """Returns the steps that no remaining step precedes, and an equal configuration that has them in `skipped`."""
        namespace, next_index, skipped = configuration
        remaining = list(skipped)
        first_end = min((step.get_end() for step in remaining), default=math.inf)
        while next_index < len(self.steps) and self.steps[next_index].call.start <= first_end + self.clock_error:
            remaining.append(self.steps[next_index])
            first_end = min(first_end, remaining[-1].get_end())
            next_index += 1
        first_ends: dict[str, float] = {}
        for step in sorted(remaining, key=Step.get_end, reverse=True):
            first_ends[step.call.host] = step.get_end()
        ready = [s for s in remaining if s.call.start <= min(first_ends[s.call.host], first_end + self.clock_error)]
        return sorted(ready, key=Step.get_end), Configuration(namespace, next_index, frozenset(remaining))

    def apply_observations(self, configuration: Configuration) -> tuple[list[Step], Configuration]:
        """Takes every step that holds and changes nothing, which excludes no order. Returns as list_ready_steps."""
        namespace = configuration.namespace
        while True:
            ready, configuration = self.list_ready_steps(configuration)
            observations = {s for s in ready if s.is_observation() and namespace in s.get_successors(namespace)}
            if not observations:
                return ready, configuration
            configuration = configuration._replace(skipped=configuration.skipped - observations)

    def find_order(self) -> tuple[Step, Namespace, bool] | None:
        """Returns None on success. Otherwise the latest step that blocked it, and whether the search was exhaustive."""
        stack = [Configuration(Namespace())]
        visited: set[Configuration] = set()
        blocking: tuple[Step, Namespace] | None = None
        while stack and len(visited) < len(self.steps) + MAX_BACKTRACK_COUNT:
            ready, configuration = self.apply_observations(stack.pop())
            if not ready or ready[0].get_end() == math.inf:
                return None
            if configuration in visited:
                continue
            visited.add(configuration)
            namespace, next_index, skipped = configuration
            if not blocking or ready[0].get_end() > blocking[0].get_end():
                blocking = (ready[0], namespace)
            for step in reversed(ready):
                stack += [
                    Configuration(after, next_index, skipped - {step}) for after in step.get_successors(namespace)
                ]
        assert blocking
        return (*blocking, not stack)


def check_names(
    calls: list[Call], clock_error: float, may_have_reached_mount: Callable[[Call], bool]
) -> list[Violation]:
    """Stops at the first violation, because the state after it is unknown, unless that is only a wrong error."""
    model = Model(calls, may_have_reached_mount)
    failure = Search([step for call in calls for step in model.list_steps(call)], clock_error).find_order()
    if not failure:
        return []
    step, namespace, is_exhaustive = failure
    violation = Violation("N1" if is_exhaustive else "unchecked", describe_failure(step.call, calls, namespace))
    if step.call.error not in ("EINVAL", "ENOTEMPTY"):
        return [violation]
    other_calls = [call for call in calls if call is not step.call]
    return [violation, *check_names(other_calls, clock_error, may_have_reached_mount)]


def describe_failure(failed_call: Call, calls: list[Call], namespace: Namespace) -> str:
    changes = [call for call in calls if call.operation in CHANGES and call.error not in MODEL_ERRORS]
    recent_changes = [call for call in changes if call.start < failed_call.end][-8:]
    state = f"{sorted(namespace.entries)}, mode {namespace.mode}"
    lines = [f"no order of the calls explains {failed_call}", f"one possible state: {state}"]
    return "\n    ".join([*lines, *map(str, recent_changes)])
