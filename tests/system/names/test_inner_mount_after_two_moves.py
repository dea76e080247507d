"""A mount inside Firn survives successive moves of a directory above it by another mount."""

import os
import time

import pytest

from names.test_containers import start_container
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, mounts=2, movers=1)]


@pytest.mark.parametrize("pause_seconds", [2, 0])
def test_inner_mount_survives_two_moves(cluster, pause_seconds):
    first, second = cluster.mounts
    (second / "queued/scratch").mkdir(parents=True)
    with start_container("/", f"mount -t tmpfs -o size=1m tmpfs {second}/queued/scratch") as evaluate_expression:
        time.sleep(2)
        for old_name, new_name in (("queued", "running"), ("running", "done")):
            os.rename(first / old_name, first / new_name)
            assert not (second / old_name).exists()
            time.sleep(pause_seconds)
        expression = f"os.path.ismount('{second}/done/scratch')"
        wait_until(lambda: evaluate_expression(expression) == "True", "the mount at its new path", 10)
