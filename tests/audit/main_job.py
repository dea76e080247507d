"""The main job: stat, create, rename and unlink, in directories whose files are restored in bulk meanwhile.

All processes share the directories for the whole run. A process works in batches, each on names of its own, so a batch
is a group whose calls have a known order. Consecutive calls go through different mounts.
"""

import contextlib
import functools
import os
import random
import time

from audit import content
from audit.client import Client, Handle

TOP_NAME = "job"
NAME_COUNT = 128
BATCH_DURATION = 10
MEAN_CALL_PAUSE = 0.001
# Half of the files are stored inline.
MAX_FILE_SIZE = 16384
OPERATION_WEIGHTS = {"stat": 60, "create": 14, "rename": 14, "unlink": 12}


def get_entry(client: Client, root: Handle, group: str, index: int) -> tuple[Handle, str]:
    """Directory 7 has half of the names, directory 6 a quarter, and so on."""
    top = client.open_permanent_directory(root, TOP_NAME)
    return client.open_permanent_directory(top, f"d{index.bit_length()}"), f"{group}.{index}"


class Batch:
    def __init__(self, generator: random.Random) -> None:
        self.group = f"{TOP_NAME}-{generator.getrandbits(48):x}"
        self._generator = generator
        # Only steers the choice of names, and is wrong after some errors.
        self._existing_indexes: set[int] = set()

    def run_call(self, client: Client, operation: str) -> None:
        generator = self._generator
        existing = generator.choice([*self._existing_indexes] or [0])
        arbitrary = generator.randrange(NAME_COUNT)
        absent = generator.choice([*set(range(NAME_COUNT)) - self._existing_indexes] or [0])
        with contextlib.suppress(OSError), client.enter_group(self.group) as root:

            def get_name(index: int) -> tuple[Handle, str]:
                return get_entry(client, root, self.group, index)

            if operation == "stat":
                client.stat_entry(*get_name(arbitrary if generator.random() < 0.2 else existing))
            elif operation == "create":
                self._existing_indexes.add(absent)
                file = client.create_file(*get_name(absent))
                size = generator.randint(1, MAX_FILE_SIZE)
                client.write_and_commit("fill", file, content.generate_bytes(file.inode, size), False, size=size)
            elif operation == "rename":
                siblings = [index for index in range(NAME_COUNT) if index.bit_length() == existing.bit_length()]
                target = absent if generator.random() < 0.4 else generator.choice(siblings)
                self._existing_indexes = self._existing_indexes - {existing} | {target}
                client.rename_entry(*get_name(existing), *get_name(target), may_replace=True)
            else:
                self._existing_indexes.discard(existing)
                client.unlink_file(*get_name(existing))


def run_job_batch(client: Client, generator: random.Random) -> None:
    batch = Batch(generator)
    clients = (client, client.peer or client)
    deadline = time.monotonic() + BATCH_DURATION * generator.uniform(0.5, 1.5)
    operations = ["create"] * (NAME_COUNT // 4)
    while time.monotonic() < deadline:
        operations = operations or generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()), k=100)
        batch.run_call(generator.choice(clients), operations.pop())
        time.sleep(generator.expovariate(1 / MEAN_CALL_PAUSE))
    read_and_remove_batch(client, batch.group)


def read_and_remove_batch(client: Client, group: str) -> None:
    def read_and_remove_file(index: int, root: Handle) -> None:
        entry = get_entry(client, root, group, index)
        client.read_immutable_file(*entry)
        client.unlink_file(*entry)

    for index in range(NAME_COUNT):
        client.retry_during_faults(group, functools.partial(read_and_remove_file, index))


def scan_interrupted_batches(client: Client, top_path: os.PathLike[str]) -> None:
    """Reads what the processes of a machine that lost power have left."""
    for group in {name.partition(".")[0] for _, _, names in os.walk(top_path) for name in names}:
        read_and_remove_batch(client, group)


def run_bulk_restore(client: Client, generator: random.Random) -> None:
    with client.enter_group(f"bulk-{generator.getrandbits(48):x}") as root:
        client.open_permanent_directory(root, TOP_NAME)
        client.run_firn("hsm", "archive", "-r", TOP_NAME)
        client.run_firn("hsm", "release", "-r", TOP_NAME)
        client.run_firn("hsm", "restore", "-r", "--wait", TOP_NAME)
