"""Reproducible file contents and trees."""

import os
import random

from support.waiting import map_in_parallel

KIB = 1024
MIB = 1024 * KIB


def read_without_atime(path):
    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
        return file.read()


def make_content(seed, size):
    return random.Random(seed).randbytes(size)


def write_file(path, size, seed=None):
    """Writes `size` bytes derived from `seed` (default: the file name) and returns them."""
    content = make_content(path.name if seed is None else seed, size)
    path.write_bytes(content)
    return content


def assert_same_bytes(actual, expected, description="content"):
    """Compares without the diff of pytest, which takes minutes for megabytes."""
    if actual != expected:
        pairs = enumerate(zip(actual, expected, strict=False))
        offset = next((index for index, (left, right) in pairs if left != right), min(len(actual), len(expected)))
        raise AssertionError(
            f"{description} differs at offset {offset}; actual size {len(actual)}, expected size {len(expected)}"
        )


def create_tree(mounts, name, file_count, file_size, files_per_directory=100):
    """Creates the tree `name` through all `mounts`. Returns paths relative to a mount; each path seeds its content."""
    paths = []
    for index in range(file_count):
        directory_index = index // files_per_directory
        paths.append(f"{name}/model{directory_index % 16}/run{directory_index}/tas_{index}.nc")

    def create_directory(start):
        mount = mounts[start // files_per_directory % len(mounts)]
        (mount / paths[start]).parent.mkdir(parents=True, exist_ok=True)
        for path in paths[start : start + files_per_directory]:
            write_file(mount / path, file_size, seed=path)

    map_in_parallel(create_directory, range(0, file_count, files_per_directory), thread_count=64)
    return paths


def create_directories(parent, count, mode=None):
    """If `parent` is near the root, they go to the shards in turn."""
    directories = [parent / f"directory{index:02}" for index in range(count)]
    for directory in directories:
        directory.mkdir()
        if mode is not None:
            directory.chmod(mode)
    return directories


def list_regular_files(root):
    return sorted(path for path in root.rglob("*") if path.is_file() and not path.is_symlink())


def append_bytes(path, content):
    with path.open("ab") as file:
        file.write(content)


def assert_tree_content(mount, paths, file_size):
    """Checks files that `create_tree` wrote."""

    def check_file(path):
        assert_same_bytes((mount / path).read_bytes(), make_content(path, file_size), path)

    map_in_parallel(check_file, paths)
