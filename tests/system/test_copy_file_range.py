"""copy_file_range from a file that grows on another mount."""

import os

import pytest

from support.files import append_bytes
from support.marks import expect_failure


@pytest.mark.parametrize(
    "method",
    ["read", pytest.param("copy", marks=expect_failure("copy_file_range ends at an outdated size", strict=False))],
)
def test_open_descriptor_sees_the_file_grow(directories, method):
    first_path, second_path = (directory / "file" for directory in directories)
    first_path.touch()
    with first_path.open("rb", buffering=0) as source, first_path.with_name("copy").open("wb") as target:
        append_bytes(second_path, b"record")
        count = os.copy_file_range(source.fileno(), target.fileno(), 100) if method == "copy" else len(source.read(100))
    assert count == 6
