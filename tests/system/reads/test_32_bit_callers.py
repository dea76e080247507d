"""Calls of a 32-bit program after another mount has changed the size of its open file."""

import os
import platform
import struct
import subprocess
from pathlib import Path

import pytest

CALL_NUMBERS = {"lseek": 19, "getpid": 20, "ftruncate": 93}
OLD_SIZE = 10_000
NEW_SIZE = 100


@pytest.fixture(params=["native", "32_bit"])
def make_call(request, tmp_path):
    if request.param == "native":
        return lambda name, *arguments: getattr(os, name)(*arguments) or 0
    if platform.machine() != "x86_64":
        pytest.skip("needs x86-64")
    source, program = Path(__file__).parents[1] / "programs/call_32_bit.c", tmp_path / "call"
    options = ["-m32", "-nostdlib", "-static", "-fno-pic", "-fno-stack-protector"]
    subprocess.run(["gcc", *options, source, "-o", program], check=True)

    def make_32_bit_call(name, descriptor, second=0, third=0):
        call = struct.pack("4i", CALL_NUMBERS[name], descriptor, second, third)
        return struct.unpack("i", subprocess.check_output([program], input=call, pass_fds=[descriptor]))[0]

    try:
        make_32_bit_call("getpid", 2)
    except OSError:
        pytest.skip("the kernel runs no 32-bit program")
    return make_32_bit_call


@pytest.fixture
def descriptor(directories):
    """Of a file that another mount has truncated from OLD_SIZE to NEW_SIZE."""
    with (directories[0] / "file").open("wb", buffering=0) as file:
        file.write(bytes(OLD_SIZE))
        os.fsync(file)
        os.truncate(directories[1] / "file", NEW_SIZE)
        yield file.fileno()


def test_seek_to_the_end_follows_a_remote_truncation(make_call, descriptor):
    assert make_call("lseek", descriptor, 0, os.SEEK_END) == NEW_SIZE


def test_former_size_is_set_after_a_remote_truncation(make_call, descriptor):
    assert make_call("ftruncate", descriptor, OLD_SIZE) == 0
    assert os.fstat(descriptor).st_size == OLD_SIZE
