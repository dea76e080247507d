"""Staging requests whose `create` is interrupted, or whose name two users share."""

import contextlib
import signal
import subprocess
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS, read_json_lines, run_firn_as_user
from support.files import MIB, write_file
from support.marks import reproduces_open_bug, requires_root
from support.users import OWNER, ROOT
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(fast_tier_capacity="1GiB", **SINGLE_NODE_OPTIONS)]


def list_requests(cluster):
    return read_json_lines(cluster, "stage", "list", cluster.mounts[1])


@contextlib.contextmanager
def start_waiting_create(cluster):
    """Yields the process of `firn stage create --wait`, whose restore is held for the duration of a with block."""
    cluster.create_released_file("file", MIB)
    with cluster.pause(*cluster.list_processes("mover")):
        arguments = ("stage", "create", "input", "--wait", cluster.mounts[0] / "file")
        launcher = ("env", "--default-signal=INT")
        command = cluster.spawn(*launcher, cluster.binary_directory / "firn", *arguments, stderr=subprocess.PIPE)
        cluster.wait_until_restoring(cluster.mounts[0] / "file")
        time.sleep(2)  # The command begins to wait.
        yield command


@reproduces_open_bug("a takeover ends `stage create --wait` and leaves its request, so the retry is refused")
def test_stage_create_continues_or_can_be_repeated_after_a_takeover(cluster):
    with start_waiting_create(cluster) as command:
        cluster.reload_mount(cluster.mounts[0])
    assert command.wait(60) == 0 or subprocess.run(command.args, timeout=60).returncode == 0


@reproduces_open_bug("SIGINT during an outage silently leaves the request of `stage create --wait`", is_slow=True)
def test_stage_create_that_is_interrupted_in_an_outage_leaves_no_request(cluster):
    with start_waiting_create(cluster) as command:
        cluster.kill(server := cluster.get_process("meta-0"))
        command.send_signal(signal.SIGINT)
        message = command.communicate(timeout=60)[1]
        time.sleep(15)
        cluster.start(server)
    wait_until(lambda: message or not list_requests(cluster), "a message or the end of the request", 45, 1)


@reproduces_open_bug("root's repeated `stage release --force` ends another user's request of that name")
def test_root_releases_no_request_of_another_user_by_default(cluster):
    write_file(path := cluster.mounts[0] / "file", 1)
    for user in (ROOT, OWNER):
        run_firn_as_user(cluster, user, "stage", "create", "input", path)

    for _ in range(2):
        cluster.run_firn("stage", "release", "--force", "input", cluster.mounts[0])

    assert len(list_requests(cluster)) == 1
