"""Writes that run into a project's limit, and the check that each is stored or reported."""

import contextlib
import dataclasses
import errno
import functools
import os
import random
from collections.abc import Callable, Iterator
from typing import Any

from audit import content
from audit.administration import read_tree
from audit.batches import PrivateGroup
from audit.client import Client, Handle
from audit.history import Call, Violation

GROUP_PREFIX = "quota-"
DIRECTORY_NAME = "files"
FILE_COUNT = 2
LIMITS = (20_000, 300_000, 2_500_000)


def is_refused(function: Callable[[], object]) -> bool:
    try:
        function()
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
        return True
    return False


@dataclasses.dataclass
class FileWriter:
    file: Handle
    data: bytes
    written_size: int = 0  # The sum of what `write` has returned.

    def write_block(self, size: int) -> None:
        self.written_size += os.write(self.file.descriptor, self.data[self.written_size : self.written_size + size])

    def close_duplicate(self) -> None:
        """Like the exit of a child, this flushes the file, and its error reaches nobody."""
        with contextlib.suppress(OSError):
            os.close(os.dup(self.file.descriptor))


def write_until_refused(generator: random.Random, files: list[Handle], limit: int) -> list[dict[str, Any]]:
    """Each file has room for the whole limit at its open, so one of them is refused only at its commit."""
    writers = [FileWriter(file, content.generate_bytes(file.inode, 2 * limit)) for file in files]
    active_writers = list(writers)
    while active_writers:
        writer = generator.choice(active_writers)
        size = generator.randint(1, limit // generator.choice((1, 4, 16)))
        if is_refused(functools.partial(writer.write_block, size)) or writer.written_size > limit:
            active_writers.remove(writer)
        if generator.random() < 0.2:
            writer.close_duplicate()
    return [
        {
            "inode": writer.file.inode,
            "written_size": writer.written_size,
            "is_synced": not is_refused(functools.partial(os.fsync, writer.file.descriptor)),
        }
        for writer in writers
    ]


def fill_quota(client: Client, generator: random.Random) -> None:
    group = PrivateGroup(client, f"{GROUP_PREFIX}{generator.getrandbits(48):x}")
    limit = generator.choice(LIMITS)

    def open_directory(root: Handle) -> Handle:
        return client.open_or_make_directory(client.open_or_make_directory(root, group.name), DIRECTORY_NAME)

    group.repeat_until_true(open_directory)
    group.run_until_success("quota", "set", "--project", group.name, "--bytes", f"{limit}B", ".")
    with contextlib.suppress(OSError), client.enter_group(group.name) as root:
        directory = open_directory(root)
        flags = os.O_WRONLY | generator.choice((0, os.O_APPEND))
        files = [client.open_or_create_file(directory, str(index), flags) for index in range(FILE_COUNT)]
        client.record_call("fill_quota", lambda: write_until_refused(generator, files, limit), limit=limit)
    assert client.peer
    peer = client.peer
    PrivateGroup(peer, group.name).repeat_until_true(lambda root: read_tree(peer, root, group.name))
    group.run_until_success("rm", "-r", group.name)


def check_filled_quota(calls: list[Call]) -> Iterator[Violation]:
    fill = next((call for call in calls if call.operation == "fill_quota" and not call.error), None)
    tree = next((call for call in calls if call.operation == "read_tree" and not call.error), None)
    if not fill or not tree:
        return
    stored = {inode: (size, digest) for inode, size, digest in tree.result["files"].values()}
    if sum(size for size, _ in stored.values()) > fill.arguments["limit"]:
        yield Violation("Q1", f"the files exceed the limit of {fill}: {tree}")
    for file in fill.result:
        size, digest = stored[file["inode"]]
        is_whole = size == file["written_size"] or (size < file["written_size"] and not file["is_synced"])
        if not is_whole or digest != content.compute_digest(content.generate_bytes(file["inode"], size)):
            yield Violation("D1", f"{size} bytes with the digest {digest} are stored for {file} of {fill}")
