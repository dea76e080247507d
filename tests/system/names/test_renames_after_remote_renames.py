"""Valid renames after another mount's changes. No two calls overlap, and no fault occurs."""

import os
import random
import threading
import time

from support.errors import get_errno
from support.io_uring import IoUring
from support.marks import reproduces_open_bug
from support.waiting import map_in_parallel

LOAD_SECONDS = 45
MAX_DEPTH = 4


def change_tree(roots, tree, generator):
    """Makes a valid call on directories named a and b. `tree` has their paths as tuples. Returns the new tree."""

    def call_on_any_mount(function, *paths):
        root = generator.choice(roots)
        error_number = get_errno(function, *(root.joinpath(*path) for path in paths))
        assert error_number == 0, f"{function.__name__}{paths}: {os.strerror(error_number)}"

    paths = sorted(tree)
    operation = generator.choice(["mkdir", "mkdir", "rename", "rename", "stat"])
    if operation == "mkdir" or len(paths) < 3:
        parent = generator.choice([(), *(path for path in paths if len(path) < MAX_DEPTH - 1)])
        if (path := (*parent, generator.choice("ab"))) not in tree:
            call_on_any_mount(os.mkdir, path)
        return tree | {path}
    source = generator.choice(paths)
    target = generator.choice([path for path in paths if not {(*path, "a"), (*path, "b")} & tree])
    if operation == "stat" or target[: len(source)] == source:
        call_on_any_mount(os.stat, source)
        return tree
    call_on_any_mount(os.rename, source, target)
    tree = {target + path[len(source) :] if path[: len(source)] == source else path for path in tree}
    for path in sorted((path for path in tree if len(path) > MAX_DEPTH), reverse=True):
        call_on_any_mount(os.rmdir, path)
    return {path for path in tree if len(path) <= MAX_DEPTH}


@reproduces_open_bug("the rename of a directory to a name that is also a component of its path can give ESTALE")
def test_directory_is_renamed_to_a_name_in_its_path(cluster):
    def change_own_tree(seed):
        roots, tree, generator = [mount / str(seed) for mount in cluster.mounts], set(), random.Random(seed)
        roots[0].mkdir()
        try:
            while time.monotonic() < end_time and not has_ended.is_set():
                tree = change_tree(roots, tree, generator)
        finally:
            has_ended.set()

    end_time, has_ended = time.monotonic() + LOAD_SECONDS, threading.Event()
    map_in_parallel(change_own_tree, [random.getrandbits(32) for _ in range(4)])


@reproduces_open_bug("a rename over a file with two names gives ESTALE just after another mount renamed its directory")
def test_rename_replaces_a_linked_file_in_a_moved_directory(cluster):
    for index in range(500):
        remote, local = (mount / str(index) for mount in cluster.mounts)
        (remote / "old").mkdir(parents=True)
        (remote / "old/source").touch()
        (remote / "old/target").touch()
        os.link(remote / "old/target", remote / "old/link")
        (local / "old/source").stat()
        (local / "old/target").stat()
        os.rename(remote / "old", remote / "new")

        assert get_errno(os.rename, local / "new/source", local / "new/target") == 0


@reproduces_open_bug("a rename by io_uring gives EINVAL after another mount has moved its target out of its source")
def test_io_uring_moves_a_former_ancestor_below_a_descriptor(cluster):
    local, remote = cluster.mounts
    (local / "a/b/c").mkdir(parents=True)
    descriptors = [os.open(path, os.O_RDONLY) for path in (local, local / "a/b/c")]
    os.rename(remote / "a/b", remote / "b")

    with IoUring() as ring:
        error_number = get_errno(ring.move, descriptors[0], b"a", descriptors[1])

    for descriptor in descriptors:
        os.close(descriptor)
    assert error_number == 0
