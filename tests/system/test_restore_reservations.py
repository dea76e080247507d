"""The space that an admitted restore has reserved is not given to writers."""

import contextlib
import os

import pytest

from support.files import MIB, make_content
from support.waiting import wait_until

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
