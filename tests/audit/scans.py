"""Reads groups whole once their race is over, and removes old ones so that the file system reaches a steady state."""

import contextlib
import os
from collections.abc import Callable
from multiprocessing.synchronize import Event

from audit import workloads
from audit.client import Client, Handle

# Seconds for which a group is exposed to faults before it is read and removed.
RETENTION_TIME = 120
# The groups of the first epochs stay until the final scan.
PERMANENT_EPOCH_COUNT = 4


def scan_directory(client: Client, directory: Handle, read_file: Callable[[Client, Handle, str], None]) -> None:
    for name, _ in client.list_directory(directory):
        client.stat_entry(directory, name)
        child = client.look_up(directory, name)
        if child.is_directory:
            scan_directory(client, child, read_file)
        else:
            read_file(client, directory, name)


def scan_group(client: Client, group: str) -> None:
    read_file = workloads.read_mutable_file if group.startswith("data") else Client.read_immutable_file
    with client.enter_group(group) as root:
        client.record_call("scan_start", lambda: None)
        client.run_firn("hsm", "restore", "-r", group)
        scan_directory(client, client.look_up(root, group), read_file)
        client.record_call("scan_end", lambda: None)


def list_groups(client: Client) -> list[str]:
    """Returns the groups that belong to an epoch."""
    with client.enter_group("health") as root:
        path = f"/proc/self/fd/{root.descriptor}"
        return client.record_call("list_groups", lambda: list(filter(workloads.parse_epoch, os.listdir(path))))


def remove_old_groups(client: Client, process_index: int, process_count: int, stop_event: Event) -> None:
    """Scans and then removes the groups of every `process_count`-th epoch, until `stop_event` is set."""
    first_epoch = workloads.get_epoch() + PERMANENT_EPOCH_COUNT
    scanned_groups = set()
    while not stop_event.wait(1):
        epochs = range(first_epoch, workloads.get_epoch() - RETENTION_TIME // workloads.EPOCH_DURATION)
        groups = []
        with contextlib.suppress(OSError):
            groups = list_groups(client)
        for group in groups:
            epoch = workloads.parse_epoch(group)
            if epoch not in epochs or epoch % process_count != process_index or stop_event.is_set():
                continue
            with contextlib.suppress(OSError):
                if group not in scanned_groups:
                    scan_group(client, group)
                    scanned_groups.add(group)
                with client.enter_group(group):
                    client.run_firn("rm", "-r", group)
