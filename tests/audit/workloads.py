"""What the client processes do. Each function is one step, which may end early with a recorded OSError.

Processes agree without communication on the current group of files: its number is the time divided by EPOCH_DURATION.
Earlier groups are left as they are, so that a later scan shows whether later faults have changed them.
"""

import contextlib
import dataclasses
import functools
import os
import random
import time
from collections.abc import Callable, Sequence

from audit import administration, content, locks, main_job, quota_limits
from audit.batches import INLINE_FILE_SIZE, create_immutable_file, run_restore_batch
from audit.client import Client, Handle

EPOCH_DURATION = 5
EPOCH_WORKLOADS = ("names", "tree", "modes", "data")
DIRECTORY_NAMES = ("d0", "d1", "d2")
FILE_NAMES = tuple(f"f{index}" for index in range(8))
# Most calls race on two names a directory. The others are old enough to be archived and released when they are hit.
FILE_WEIGHTS = (20, 20, 2, 1, 1, 0.5, 0.2, 0.1)
SUBDIRECTORY_NAMES = ("a", "b", "c")
MAX_CELL_COUNT = 160
# Files with this prefix keep crossing INLINE_FILE_SIZE.
SMALL_PREFIX = "small-"
SMALL_CELL_COUNT = INLINE_FILE_SIZE // content.CELL_SIZE + 5
MAX_OPEN_PAUSE = 0.2


def get_epoch() -> int:
    return int(time.time() / EPOCH_DURATION)


def get_group(workload: str, epoch_offset: int = 0) -> str:
    return f"{workload}-{get_epoch() + epoch_offset}"


def parse_epoch(group: str) -> int:
    """Returns 0 for a group that belongs to no epoch."""
    workload, _, suffix = group.partition("-")
    return int(suffix) if workload in EPOCH_WORKLOADS else 0


def choose_file_name(generator: random.Random) -> str:
    return generator.choices(FILE_NAMES, FILE_WEIGHTS)[0]


def read_mutable_file(client: Client, parent: Handle, name: str, pauses: Sequence[float] = ()) -> None:
    if name.startswith("log"):
        client.read_file("read_records", parent, name, content.decode_records, pauses)
    else:
        client.read_file("read_cells", parent, name, content.decode_cells, pauses)


def race_on_names(client: Client, generator: random.Random) -> None:
    group = get_group("names")
    with client.enter_group(group) as root:
        top = client.open_or_make_directory(root, group)
        source, target = (
            (client.open_or_make_directory(top, generator.choice(DIRECTORY_NAMES)), choose_file_name(generator))
            for _ in range(2)
        )
        steps: list[tuple[float, Callable[[], object]]] = [
            (4, lambda: create_immutable_file(client, generator, *source)),
            (3, lambda: client.unlink_file(*source)),
            (4, lambda: client.rename_entry(*source, *target, may_replace=True)),
            (1, lambda: client.rename_entry(*source, *target, may_replace=False)),
            (2, lambda: client.link_file(client.look_up(*source), *target)),
            (6, lambda: client.stat_entry(*source)),
            (1, lambda: client.list_directory(source[0])),
        ]
        run_random_step(generator, steps)


def run_random_step(generator: random.Random, steps: list[tuple[float, Callable[[], object]]]) -> None:
    generator.choices(steps, [weight for weight, _ in steps])[0][1]()


def read_raced_names(client: Client, generator: random.Random) -> None:
    """Separate from race_on_names, because these reads wait for restores."""
    group = get_group("names")
    with client.enter_group(group) as root:
        directory = client.look_up(client.look_up(root, group), generator.choice(DIRECTORY_NAMES))
        client.read_immutable_file(directory, generator.choice(FILE_NAMES))


def prepare_released_names(client: Client, generator: random.Random) -> None:
    """Fills the next epoch's group with released files, and restores them once the race on them has begun."""
    group = get_group("names", 1)
    with client.enter_group(group) as root:
        top = client.open_or_make_directory(root, group)
        for directory_name in DIRECTORY_NAMES:
            directory = client.open_or_make_directory(top, directory_name)
            for name in FILE_NAMES:
                with contextlib.suppress(FileExistsError):
                    create_immutable_file(client, generator, directory, name)
        client.run_firn("hsm", "archive", "-r", "--wait", group)
        client.run_firn("hsm", "release", "-r", group)
        client.run_firn("hsm", "state", "-r", "--json", group)
        while get_group("names", 1) == group:
            time.sleep(0.01)
        if generator.random() < 0.7:
            client.run_firn("hsm", "restore", "-r", group)


def choose_tree_entry(client: Client, generator: random.Random, top: Handle) -> tuple[Handle, str]:
    parent = top
    with contextlib.suppress(FileNotFoundError):
        for _ in range(generator.randint(0, 2)):
            parent = client.look_up(parent, generator.choice(SUBDIRECTORY_NAMES))
    return parent, generator.choice(SUBDIRECTORY_NAMES)


def race_on_directories(client: Client, generator: random.Random) -> None:
    group = get_group("tree")
    with client.enter_group(group) as root:
        top = client.open_or_make_directory(root, group)
        choose_entry = functools.partial(choose_tree_entry, client, generator, top)
        source = choose_entry()
        steps: list[tuple[float, Callable[[], object]]] = [
            (3, lambda: client.make_directory(*source)),
            (3, lambda: client.remove_directory(*source)),
            (5, lambda: client.rename_entry(*source, *choose_entry(), may_replace=True)),
            (0.5, lambda: client.create_file(source[0], "f")),
            (1.5, lambda: client.unlink_file(source[0], "f")),
            (2, lambda: client.stat_entry(*source)),
            (1, lambda: client.list_directory(source[0])),
        ]
        run_random_step(generator, steps)


def work_in_open_directory(client: Client, generator: random.Random) -> None:
    """Keeps a directory open, like a working directory, while race_on_directories moves and removes it."""
    group = get_group("tree")
    with client.enter_group(group) as root:
        top = client.look_up(root, group)
        parent, _ = choose_tree_entry(client, generator, top)
        work_in_directory(client, generator, top, parent)


def work_in_working_directory(client: Client, generator: random.Random) -> None:
    """Unlike a directory that only O_PATH refers to, these must follow their moves on other mounts."""
    group = get_group("tree")
    with client.enter_group(group) as root:
        top = client.look_up(root, group)
        entry = choose_tree_entry(client, generator, top)
        if generator.random() < 0.3:
            work_in_directory(client, generator, top, client.open_file(*entry, os.O_RDONLY | os.O_DIRECTORY))
            return
        with client.enter_directory(*entry) as directory:
            work_in_directory(client, generator, top, directory)
            client.wait_until_working_path_is_current(directory)


def work_in_directory(client: Client, generator: random.Random, top: Handle, parent: Handle) -> None:
    def move_in_or_out(entry: tuple[Handle, str]) -> None:
        """The kernel checks such a rename for a loop, with what may be the former ancestors of `parent`."""
        source, target = generator.sample((entry, choose_tree_entry(client, generator, top)), 2)
        client.rename_entry(*source, *target, may_replace=True)

    for _ in range(20):
        source, target = ((parent, name) for name in generator.sample(SUBDIRECTORY_NAMES, 2))
        steps: list[tuple[float, Callable[[], object]]] = [
            (1, functools.partial(client.make_directory, *source)),
            (1, functools.partial(client.remove_directory, *source)),
            (1, functools.partial(client.rename_entry, *source, *target, may_replace=True)),
            (0.5, functools.partial(move_in_or_out, source)),
            (6, functools.partial(client.stat_entry, *source)),
            (1, functools.partial(client.list_directory, parent)),
        ]
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            run_random_step(generator, steps)
        time.sleep(generator.uniform(0, 0.05))


def race_on_permissions(client: Client, generator: random.Random) -> None:
    """Grants and denies search permission on a directory whose subdirectory the kernels cache."""
    group = get_group("modes")
    with client.enter_group(group) as root:
        top = client.open_or_make_directory(root, group)
        client.open_or_make_directory(top, "child")
        # The read and write bits tell the changes apart. The group's search bit equals that of the others.
        mode = generator.getrandbits(9) & 0o666 | generator.choice((0o111, 0o111, 0o100))
        steps: list[tuple[float, Callable[[], object]]] = [
            (1, lambda: client.change_mode(top, mode)),
            (20, lambda: client.search_without_privilege(top, "child")),
            (10, lambda: client.read_mode(top)),
            (1, lambda: client.set_xattr(top, f"{generator.getrandbits(48):x}")),
            (6, lambda: client.read_xattr(top)),
        ]
        run_random_step(generator, steps)


def race_on_content(client: Client, generator: random.Random, prefix: str = "", commit_delay: float = 0) -> None:
    max_cell_count = SMALL_CELL_COUNT if prefix == SMALL_PREFIX else MAX_CELL_COUNT
    group = get_group("data")
    with client.enter_group(group) as root:
        top = client.open_or_make_directory(root, group)
        name = prefix + choose_file_name(generator)
        write_id = generator.getrandbits(48) + 1
        use_fsync = generator.random() < 0.3
        record = content.encode_record(write_id, generator.randint(1, 6000))

        def write_cells() -> None:
            first, end = sorted(generator.sample(range(max_cell_count), 2))
            data = b"".join(content.encode_cell(write_id, index) for index in range(first, end))
            file = client.open_or_create_file(top, name, os.O_WRONLY)
            os.lseek(file.descriptor, first * content.CELL_SIZE, os.SEEK_SET)
            arguments = {"write_id": write_id, "first": first, "end": end, "sets_times": generator.random() < 0.2}
            client.write_and_commit("write", file, data, use_fsync, commit_delay=commit_delay, **arguments)

        def truncate_cells() -> None:
            file = client.open_or_create_file(top, name, os.O_WRONLY)
            end = generator.randrange(max_cell_count)
            size = end * content.CELL_SIZE
            client.record_call("truncate", lambda: os.ftruncate(file.descriptor, size), inode=file.inode, end=end)

        def append_record() -> None:
            file = client.open_or_create_file(top, f"log-{name}", os.O_WRONLY | os.O_APPEND)
            client.write_and_commit("append", file, record, use_fsync, write_id=write_id, commit_delay=commit_delay)

        def replace_log() -> None:
            """The first record of the new log is stored inline, and the appended ones are not."""
            file = client.create_file(top, f"log-{write_id}")
            client.write_and_commit("append", file, record, use_fsync, write_id=write_id)
            client.rename_entry(top, f"log-{write_id}", top, f"log-{name}", may_replace=True)

        replacement_weight = 0.3 if prefix == SMALL_PREFIX else 0
        steps = [(3, write_cells), (1, truncate_cells), (3, append_record), (replacement_weight, replace_log)]
        run_random_step(generator, list(steps))


def race_on_small_files(client: Client, generator: random.Random) -> None:
    race_on_content(client, generator, SMALL_PREFIX)


def race_with_delayed_commits(client: Client, generator: random.Random) -> None:
    """Other mounts must see these writes before they are committed, and must not be overwritten by the commit."""
    race_on_content(client, generator, generator.choice(("", SMALL_PREFIX)), generator.uniform(0, MAX_OPEN_PAUSE))


def read_through_open_descriptor(client: Client, generator: random.Random) -> None:
    read_raced_content(client, generator, [generator.uniform(0, MAX_OPEN_PAUSE) for _ in range(2)])


def stat_raced_content(client: Client, generator: random.Random) -> None:
    group = get_group("data")
    with client.enter_group(group) as root:
        name = generator.choice(("", SMALL_PREFIX)) + choose_file_name(generator)
        client.stat_size(client.look_up(root, group), name)


def read_raced_content(client: Client, generator: random.Random, pauses: Sequence[float] = ()) -> None:
    group = get_group("data", generator.choices((0, -1), (9, 1))[0])
    with client.enter_group(group) as root:
        name = generator.choice(("", "log-")) + generator.choice(("", SMALL_PREFIX)) + choose_file_name(generator)
        read_mutable_file(client, client.look_up(root, group), name, pauses)


def race_with_hsm_commands(client: Client, generator: random.Random) -> None:
    group = get_group(generator.choice(("names", "data", "data")), generator.choices((0, -1), (3, 1))[0])
    with client.enter_group(group) as root:
        client.look_up(root, group)
        client.run_firn("hsm", "archive", "-r", group)
        for verb in ("release", generator.choice(("release", "restore", "restore", "cancel"))):
            time.sleep(generator.uniform(0, 0.8))
            client.run_firn("hsm", verb, "-r", group)
        client.run_firn("hsm", "state", "-r", "--json", group)


@dataclasses.dataclass(frozen=True)
class Workload:
    run_step: Callable[[Client, random.Random], None]
    processes_per_mount: int
    mean_pause: float


PROFILES: dict[str, tuple[Workload, ...]] = {
    "races": (
        Workload(race_on_names, 2, 0.02),
        Workload(read_raced_names, 1, 0.05),
        Workload(prepare_released_names, 1, 2),
        Workload(race_on_directories, 2, 0.03),
        Workload(work_in_open_directory, 1, 0.03),
        Workload(work_in_working_directory, 1, 0.03),
        Workload(race_on_permissions, 2, 0.03),
        Workload(race_on_content, 2, 0.06),
        Workload(race_on_small_files, 1, 0.04),
        Workload(read_raced_content, 2, 0.03),
        Workload(race_with_delayed_commits, 1, 0.1),
        Workload(read_through_open_descriptor, 1, 0.1),
        Workload(stat_raced_content, 1, 0.1),
        Workload(race_with_hsm_commands, 1, 0.2),
        Workload(locks.race_on_locks, 2, 0.1),
        Workload(main_job.run_job_batch, 4, 0.01),
        Workload(main_job.run_bulk_restore, 1, 0.5),
        Workload(administration.run_undelete_batch, 1, 0.1),
        Workload(quota_limits.fill_quota, 1, 0.5),
        Workload(administration.move_volumes, 1, 2),
    ),
    # The restore counters can be predicted only while nothing else runs.
    "restores": (Workload(run_restore_batch, 3, 0.1),),
}
# Finds races with the kernel that need a high rate of calls.
PROFILES["fast_races"] = tuple(
    dataclasses.replace(workload, mean_pause=workload.mean_pause / 15) for workload in PROFILES["races"]
)
