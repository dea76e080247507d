"""Immutable files, and batches of them that only one process uses, so that the effect of each request is known."""

import contextlib
import dataclasses
import random
import time
from collections.abc import Callable
from typing import TypeVar

from audit import content
from audit.client import Client, Handle

# The default of max_inline_file_size. Smaller files are stored in their shard.
INLINE_FILE_SIZE = 8192
# The size ranges of immutable files, and their weights.
SIZE_WEIGHTS = {
    (1, INLINE_FILE_SIZE): 100,
    (INLINE_FILE_SIZE - 1, INLINE_FILE_SIZE + 1): 30,
    (INLINE_FILE_SIZE + 1, INLINE_FILE_SIZE + 4096): 300,
    (1, 300_000): 40,
    (1, 9 << 20): 1,
}
BATCH_FILE_COUNT = 24

T = TypeVar("T")


def create_immutable_file(client: Client, generator: random.Random, parent: Handle, name: str) -> None:
    size = generator.randint(*generator.choices(list(SIZE_WEIGHTS), list(SIZE_WEIGHTS.values()))[0])
    file = client.create_file(parent, name)
    data = content.generate_bytes(file.inode, size)
    client.write_and_commit(
        "fill", file, data, generator.random() < 0.3, size=size, sets_times=generator.random() < 0.2
    )


@dataclasses.dataclass
class PrivateGroup:
    """Each request is repeated until it is acknowledged, and never afterwards, so a lost request shows later."""

    client: Client
    name: str

    def repeat_until_true(self, step: Callable[[Handle], T]) -> T:
        while True:
            with contextlib.suppress(OSError), self.client.enter_group(self.name) as root:
                if result := step(root):
                    return result
            time.sleep(0.1)

    def run_until_success(self, *command: str) -> None:
        self.repeat_until_true(lambda _: self.client.run_firn(*command)["status"] == 0)

    def create_files(self, generator: random.Random) -> None:
        def create_directories(root: Handle) -> bool:
            top = self.client.open_or_make_directory(root, self.name)
            for directory_name in ("kept", "removed"):
                directory = self.client.open_or_make_directory(top, directory_name)
                for name in map(str, range(BATCH_FILE_COUNT // 2)):
                    with contextlib.suppress(FileNotFoundError):
                        self.client.unlink_file(directory, name)
                    create_immutable_file(self.client, generator, directory, name)
            return True

        self.repeat_until_true(create_directories)

    def wait_until_idle(self) -> None:
        def has_no_action(_: Handle) -> bool:
            result = self.client.run_firn("hsm", "state", "-r", "--json", self.name)
            return result["status"] == 0 and all(state["action"] == "none" for state in result["output"])

        self.repeat_until_true(has_no_action)

    def archive_files(self) -> None:
        self.run_until_success("hsm", "archive", "-r", self.name)
        self.wait_until_idle()


def run_restore_batch(client: Client, generator: random.Random) -> None:
    """Requests exactly one restore for each file of a private directory, and deletes half of them meanwhile."""
    group = PrivateGroup(client, f"restores-{generator.getrandbits(48):x}")
    group.create_files(generator)
    group.archive_files()
    group.run_until_success("hsm", "release", "-r", group.name)
    group.run_until_success("hsm", "restore", "-r", group.name)
    time.sleep(generator.uniform(0, 0.5))
    group.run_until_success("rm", "-r", f"{group.name}/removed")
    group.wait_until_idle()
