"""Undelete, project usage, `firn path`, repacks and backups beside the other workloads, and their checks."""

import os
import random
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from audit import content
from audit.batches import BATCH_FILE_COUNT, PrivateGroup
from audit.client import Client, Handle
from audit.history import Call, Violation

UNDELETE_PREFIX = "undelete-"
RETRY_STATUS = 75
MAX_RETIREMENT_PAUSE = 10


def read_tree(client: Client, root: Handle, group: str) -> dict[str, Any]:
    """Records the [inode, size, digest] of each file, and the count of directories. No other process uses `group`."""
    top = Path(f"/proc/self/fd/{root.descriptor}/{group}")

    def read_files() -> dict[str, Any]:
        directories = [top / name for name in os.listdir(top)]
        files = {}
        for path in (directory / name for directory in directories for name in os.listdir(directory)):
            data = path.read_bytes()
            files[str(path.relative_to(top))] = [path.stat().st_ino, len(data), content.compute_digest(data)]
        return {"inode": top.stat().st_ino, "directory_count": len(directories) + 1, "files": files}

    tree = client.record_call("read_tree", read_files, purge_delay=client.purge_delay)
    client.record_call("scan_end", lambda: None)
    return tree


def run_undelete_batch(client: Client, generator: random.Random) -> None:
    """Removes half of an archived project, and undeletes it before, during or after the purge of its copies."""
    group = PrivateGroup(client, f"{UNDELETE_PREFIX}{generator.getrandbits(48):x}")
    group.create_files(generator)
    group.run_until_success("quota", "set", "--project", group.name, ".")
    group.repeat_until_true(lambda root: read_tree(client, root, group.name))
    group.archive_files()
    if generator.random() < 0.5:
        group.run_until_success("hsm", "release", "-r", group.name)
    group.run_until_success("rm", "-r", f"{group.name}/removed")
    time.sleep(client.purge_delay * generator.uniform(0, 1.3))
    group.repeat_until_true(lambda _: is_final(client.run_firn("undelete", "-r", f"{group.name}/removed")))
    group.run_until_success("hsm", "restore", "-r", group.name)
    tree = group.repeat_until_true(lambda root: read_tree(client, root, group.name))
    group.run_until_success("path", "--json", *(str(inode) for inode, _, _ in tree["files"].values()))
    group.run_until_success("quota", "report", "--json", ".")
    group.run_until_success("rm", "-r", group.name)


def is_final(result: dict[str, Any]) -> bool:
    return result["status"] != RETRY_STATUS


def move_volumes(client: Client, generator: random.Random) -> None:
    """A repack waits for idle drives, which this load rarely leaves. Retiring a volume does not."""
    time.sleep(generator.uniform(0, MAX_RETIREMENT_PAUSE))
    with client.enter_group(f"volumes-{generator.getrandbits(48):x}"):
        client.run_firn("volume", "repack", ".")
        if volumes := client.run_firn("volume", "list", "--json", ".")["output"]:
            client.run_firn("volume", "retire", ".", str(generator.choice(volumes)["volume"]))


def list_commands(calls: list[Call], verb: str) -> list[Call]:
    return [call for call in calls if call.operation == "firn" and call.arguments["command"][0] == verb]


def check_undelete_batch(calls: list[Call]) -> Iterator[Violation]:
    """One process made these calls, so their order is known."""
    trees = [call for call in calls if call.operation == "read_tree" and not call.error]
    undeletes = list_commands(calls, "undelete")
    if not undeletes or trees[-1].start < undeletes[-1].end:
        return  # Its machine lost power.
    before, after = trees[0].result["files"], trees[-1].result["files"]
    for path, (inode, size, digest) in before.items():
        if digest != content.compute_digest(content.generate_bytes(inode, size)):
            yield Violation("D1", f"{path} has bytes that were not written to it: {trees[0]}")
        if path.startswith("kept") and after.get(path) != before[path]:
            yield Violation("N2", f"{path} was {before[path]}, and is {after.get(path)}: {trees[-1]}")
    for path in (path for path in after if path.startswith("removed")):
        if path not in before or after[path][1:] != before[path][1:] or after[path][0] == before[path][0]:
            yield Violation("H7", f"{path} was {before.get(path)}, and came back as {after[path]}: {undeletes[-1]}")
    age = undeletes[-1].end - list_commands(calls, "rm")[0].start
    is_unexpired = age < trees[0].arguments["purge_delay"]
    has_succeeded = (undeletes[-1].result or {}).get("status") == 0
    is_complete = len(after) == BATCH_FILE_COUNT
    # A repeated command cannot know of records that expired after an earlier attempt had created their directory.
    if not (is_complete and has_succeeded) and (is_unexpired or (has_succeeded and len(undeletes) == 1)):
        yield Violation("H7", f"{len(after)} of {BATCH_FILE_COUNT} files, {age:.3f} s after `rm`: {undeletes[-1]}")
    yield from check_tree_reports(calls, trees[-1].result)


def check_tree_reports(calls: list[Call], tree: dict[str, Any]) -> Iterator[Violation]:
    files = tree["files"]
    for call in (call for call in calls if call.operation == "firn" and call.result and call.result["status"] == 0):
        command, lines = call.arguments["command"], call.result["output"]
        if command[0] == "path":
            paths = {line["path"].partition(f"/{call.group}/")[2]: line["fid"] for line in lines}
            if paths != {path: inode for path, (inode, _, _) in files.items()}:
                yield Violation("N1", f"expected the paths of {files}: {call}")
        elif command[:2] == ["quota", "report"]:
            expected = [len(files) + tree["directory_count"], sum(size for _, size, _ in files.values())]
            projects = [line for line in lines if line["kind"] == "project" and line["id"] == tree["inode"]]
            if [[line["files"], line["bytes"]] for line in projects] != [expected]:
                yield Violation("Q1", f"expected the files and bytes {expected}, got {projects}: {call}")
