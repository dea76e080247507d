"""copy_file_range from a file that grows on another mount."""

import os

import pytest

from support.files import append_bytes


@pytest.mark.parametrize("method", ["read", "copy"])
def test_open_descriptor_sees_the_file_grow(directories, method):
    first_path, second_path = (directory / "file" for directory in directories)
    first_path.touch()
    with first_path.open("rb", buffering=0) as source, first_path.with_name("copy").open("wb") as target:
        append_bytes(second_path, b"record")
        count = os.copy_file_range(source.fileno(), target.fileno(), 100) if method == "copy" else len(source.read(100))
    assert count == 6
