"""The space that an admitted restore has reserved is not given to writers."""

import contextlib
import itertools
import os

import pytest

from support.files import MIB, assert_same_bytes, make_content
from support.marks import requires_root
from support.small_disks import get_available_bytes, move_to_small_disks
from support.waiting import call_within, wait_until

CAPACITY = 20 * MIB
RESTORED_SIZE = 16 * MIB


@pytest.mark.cluster_options(fast_tier_capacity="20MiB")
def test_writer_and_restore_stay_within_the_capacity(cluster):
    restored, written = cluster.mounts[0] / "restored", cluster.mounts[0] / "written"
    cluster.create_released_file(restored.name, RESTORED_SIZE)
    cluster.restart_all(archive_mount_latency="15s")
    cluster.run_firn("hsm", "restore", restored)
    wait_until(
        lambda: "waiting_for_space" not in cluster.run_firn("hsm", "queue", "--json", cluster.mounts[0]).stdout,
        "admission of the restore",
    )
    with written.open("wb", buffering=0) as file:
        with contextlib.suppress(OSError):
            for index in range(14):
                file.write(make_content(index, MIB))
                os.fsync(file.fileno())
        cluster.wait_until_idle()
        resident_bytes = written.stat().st_size + (0 if cluster.get_state(restored)["released"] else RESTORED_SIZE)
    assert resident_bytes <= 1.2 * CAPACITY


@requires_root
@pytest.mark.cluster_options(data_nodes=3)
def test_restore_needs_no_space_for_overwritten_bytes(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 192 * MIB)
    path = cluster.mounts[0] / "file"
    content = bytearray(cluster.create_released_file(path.name, 100 * MIB))
    wait_until(
        lambda: min(map(get_available_bytes, cluster.list_processes("data"))) > 160 * MIB, "the released space", 60
    )
    # Single released bytes stay at the start, in the middle and at the end of a chunk.
    released_offsets = [0, 8 * MIB, 18 * MIB, 32 * MIB - 1, len(content) - 1]
    with path.open("r+b") as file:
        for previous_offset, offset in itertools.pairwise(released_offsets):
            content[previous_offset + 1 : offset] = make_content(offset, offset - previous_offset - 1)
            file.seek(previous_offset + 1)
            file.write(content[previous_offset + 1 : offset])
    assert_same_bytes(call_within(60, (cluster.mounts[1] / path.name).read_bytes), bytes(content))
