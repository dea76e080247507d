"""The load of one user without privileges, and the calls of another user beside it."""

import contextlib
import itertools
import multiprocessing
import os
import resource
import signal
import time

from support.errors import get_errno
from support.waiting import call_within, map_in_parallel

# The bound of a call while at most one server is faulty.
HEALTHY_CALL_TIMEOUT = 10
MAX_ELECTION_COUNT = 5
SEGMENT_COUNT = 32


def create_home(path, user):
    path.mkdir()
    os.chown(path, user.uid, user.gid)
    return path


@contextlib.contextmanager
def fork_as_user(user, function, *arguments):
    """Calls `function` in a child, which keeps its descriptors and locks until the end of the with block.

    Yields a function that waits for the result, and returns or raises it.
    """

    def run_child():
        try:
            hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
            resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
            user.assume_identity()
            sender.send(function(*arguments))
        except Exception as error:
            sender.send(error)
        signal.pause()

    def wait_for_result(timeout=400):
        assert receiver.poll(timeout), f"{function.__name__} did not return within {timeout} s"
        if isinstance(result := receiver.recv(), Exception):
            raise result
        return result

    receiver, sender = multiprocessing.Pipe(duplex=False)
    with receiver, sender:
        child = multiprocessing.get_context("fork").Process(target=run_child, daemon=True)
        child.start()
        try:
            yield wait_for_result
        finally:
            child.kill()
            child.join(1)


def call_as_user(user, function, *arguments):
    """As User.call, but `function` need not be picklable."""
    with fork_as_user(user, function, *arguments) as wait_for_result:
        return wait_for_result()


def assert_calls_succeed(function, seconds):
    """Calls `function` with an increasing index, ten times a second. Each call must succeed within the bound."""
    end_time = time.monotonic() + seconds
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
        error_number = call_within(HEALTHY_CALL_TIMEOUT, get_errno, function, index)
        assert error_number == 0, f"call {index} beside the load failed: {os.strerror(error_number)}"
        time.sleep(0.1)


def assert_creates_succeed(directories, seconds):
    def create_file(index):
        os.mknod(directories[index % len(directories)] / f"probe-{index}")

    assert_calls_succeed(create_file, seconds)


def assert_shard_serves(cluster, seconds):
    """For a cluster with one shard. Creates on the last mount must succeed, and leaders must not change repeatedly."""

    def count_elections():
        return sum(log.count("shard 1: leading in term") for log in cluster.read_logs().values())

    election_count = count_elections()
    assert_creates_succeed([cluster.mounts[-1]], seconds)
    assert count_elections() - election_count <= MAX_ELECTION_COUNT


def create_nested_directories(parent, depth, name="d"):
    """Returns a descriptor of the deepest of about `depth` levels. Threads create segments, which renames join."""

    def create_segment(path):
        path.mkdir()
        descriptor = os.open(path, os.O_RDONLY)
        for _ in range(depth // SEGMENT_COUNT - 1):
            os.mkdir(name, dir_fd=descriptor)
            outer_descriptor, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
            os.close(outer_descriptor)
        return descriptor

    paths = [parent / f"segment{index}" for index in range(SEGMENT_COUNT)]
    descriptors = map_in_parallel(create_segment, paths)
    for path, descriptor in zip(paths, descriptors[1:], strict=False):
        os.rename(path, name, dst_dir_fd=descriptor)
        os.close(descriptor)
    return descriptors[0]


def write_file_at(directory_descriptor, name, content):
    with open(os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=directory_descriptor), "wb") as file:
        file.write(content)
