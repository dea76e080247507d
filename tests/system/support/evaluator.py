"""A process that keeps its working directory, root and mount namespace between the calls of a test."""

import contextlib
import subprocess
import sys

EVALUATOR = """
import os, sys
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except OSError as error:
        print(error.errno, flush=True)
"""
MOUNT_NAMESPACE_LAUNCHER = ("unshare", "--mount")


@contextlib.contextmanager
def start_evaluator(working_directory, launcher=()):
    """Yields a function that evaluates an expression in a process in `working_directory`."""
    command = [*launcher, sys.executable, "-Ic", EVALUATOR]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=working_directory, text=True, **pipes) as process:

        def evaluate_expression(expression):
            print(expression, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield evaluate_expression
