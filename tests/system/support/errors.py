"""Assertions on errno."""

import contextlib
import errno

import pytest


@contextlib.contextmanager
def raises_errno(*expected_numbers):
    with pytest.raises(OSError) as raised:  # noqa: PT011
        yield
    expected_names = [errno.errorcode[number] for number in expected_numbers]
    assert raised.value.errno in expected_numbers, f"{raised.value!r}, expected one of {expected_names}"


def get_errno(function, *arguments):
    """Returns 0 if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0
