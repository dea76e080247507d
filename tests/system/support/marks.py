"""Marks that several test modules share."""

import os
import platform
import re

import pytest

KERNEL_VERSION = tuple(int(number) for number in re.findall(r"\d+", platform.release())[:2])

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
# conftest.py skips these tests where MAP_SHARED of a released file fails with ENODEV; see docs/users/errors.md.
requires_shared_mappings = pytest.mark.shared_mappings
parametrize_tracing = pytest.mark.parametrize("is_untraceable", [False, True], ids=["traceable", "untraceable"])


class OpenBugError(AssertionError):
    """The symptom of an open bug, as opposed to any other failed assertion of its test or fixtures."""


def check_symptom(actual, *, expected, symptom):
    """Raises OpenBugError if `actual` equals `symptom`. Otherwise asserts that it equals `expected`."""
    if actual == symptom:
        raise OpenBugError(f"got {actual}, expected {expected}")
    assert actual == expected, f"got {actual}, expected {expected} or the known symptom {symptom}"


def expect_failure(bug, *, strict=True, raises=None):
    """Marks a test that shows an open bug. `bug` names its trigger and effect; `strict` says that it always shows.

    Set `raises` to the type of the exception that shows the bug, so that any other fails the test.
    """
    return pytest.mark.xfail(reason=bug, strict=strict, raises=raises)


def reproduces_open_bug(bug, *, is_slow=False):
    """As expect_failure, but no outcome fails the run, and scripts/test runs the test in its last stage.

    `is_slow` says that the test needs over 60 s. Such a test, or one marked `load`, needs --full-size or --runxfail.
    """
    return pytest.mark.open_bug(bug, is_slow=is_slow)


def parametrize_handler_threads(test):
    """Runs a test with the default number of handler threads and with one."""
    one_thread = pytest.param("one_thread", marks=pytest.mark.cluster_options(meta_threads=1))
    test = pytest.mark.usefixtures("handler_threads")(test)
    return pytest.mark.parametrize("handler_threads", ["default_threads", one_thread])(test)
