"""Polling and deadlines."""

import concurrent.futures
import threading
import time
from pathlib import Path


def wait_until(predicate, description, timeout=30.0, interval=0.1):
    """Returns the first true result of `predicate`. Fails the test after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s: {description}"
        time.sleep(interval)
    return result


def start_call(function, *arguments):
    """Calls `function` on a daemon thread, so that a hung system call cannot keep pytest alive. Returns a Future."""
    future = concurrent.futures.Future()

    def run_function():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def is_waiting_in_kernel(thread_id):
    """A futex is a lock of the interpreter. A thread that is running or has ended has no wait channel."""
    try:
        channel = Path(f"/proc/{thread_id}/wchan").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return channel != "0" and "futex" not in channel


def start_blocking_call(function, *arguments):
    """As start_call, but returns only once `function` waits in a system call or a page fault, or has returned."""
    thread_id = concurrent.futures.Future()

    def run_function():
        thread_id.set_result(threading.get_native_id())
        return function(*arguments)

    call = start_call(run_function)
    wait_until(lambda: call.done() or is_waiting_in_kernel(thread_id.result()), "a blocked call", interval=0.002)
    return call


def call_within(timeout, function, *arguments):
    """Returns the result of `function`. Fails the test if the call takes more than `timeout` seconds."""
    future = start_call(function, *arguments)
    finished, _ = concurrent.futures.wait([future], timeout)
    assert finished, f"{function.__name__}{arguments} did not return within {timeout} s"
    return future.result()


def map_in_parallel(function, items, thread_count=32):
    """Returns the results of `function` for all `items`, in order."""
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))
