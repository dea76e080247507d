"""The main job on several hosts, each of which is a few processes on this machine."""

import contextlib
import json
import random
import signal
import subprocess
import sys
from pathlib import Path

from support.processes import is_stopped
from support.waiting import wait_until

HOST_SCRIPT = Path(__file__).parents[3] / "bench/many_hosts/host.py"
HOST_COUNT = 2
SMALL_RUN = ["--files=40", "--bytes=1MiB", "--directories=5", "--threads=8", "--seed=1", f"--host-count={HOST_COUNT}"]


def run_together(commands):
    processes = [subprocess.Popen(command) for command in commands]
    assert [process.wait() for process in processes] == [0] * len(processes)


def test_hosts_check_the_files_that_another_has_created(binary_directory, tmp_path):
    """The only damaged file is one of host 0, which names the files with even numbers."""
    (mount := tmp_path / "mount").mkdir()
    command = [binary_directory / "campaign", *SMALL_RUN, "--rate=0.001", "--duration=1ms", "--stop-before-load"]
    processes = [
        subprocess.Popen([*command, f"--host-index={index}", "--json", tmp_path / f"{index}.json", "--mount", mount])
        for index in range(HOST_COUNT)
    ]
    try:
        wait_until(lambda: all(is_stopped(process.pid) for process in processes), "the end of the setup")
        (path,) = mount.rglob("*_00000000.nc")
        path.unlink()
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
    assert [process.wait() for process in processes] == [1, 1]
    reports = [json.loads((tmp_path / f"{index}.json").read_text()) for index in range(HOST_COUNT)]
    examples = [[example.split()[1] for example in report["wrong_answer_examples"]] for report in reports]
    # The file changes hosts before the step and before the verification. Every host lists its directory.
    assert examples == [["listing", "check"], ["listing"]]


def test_run_with_restore_and_bursts_is_merged_into_one_report(binary_directory, tmp_path):
    address = f"127.3.{random.randrange(256)}.{random.randrange(1, 255)}"
    client_names = [f"client-{index}" for index in range(HOST_COUNT)]

    def make_command(name, *arguments):
        paths = ["--firn", binary_directory / "firn", "--config", tmp_path / "firn.toml", "--output", tmp_path / name]
        return [sys.executable, HOST_SCRIPT, *paths, *arguments]

    def make_host_options(index):
        return [f"--host-index={index}", "--mount", *(tmp_path / "mounts" / str(index)).iterdir()]

    ports = iter(range(7400, 7500))
    counts = {"meta": 3, "data": 3, "archive": 2, "mover": 1}
    nodes = [
        word for role in counts for word in (f"--{role}", *(f"{address}:{next(ports)}" for _ in range(counts[role])))
    ]
    settings = ["shard_count=2", 'archive_mount_latency="10ms"', 'archive_full_seek_time="1ms"']
    run_together([make_command("servers", "configure", *nodes, "--set", *settings)])
    with contextlib.ExitStack() as stack:
        for name in ("servers", *client_names):
            stack.callback(subprocess.run, make_command(name, "stop", "mount", *counts))
            stack.callback(stack.enter_context(subprocess.Popen(make_command(name, "sample"))).kill)
        run_together([make_command("servers", "serve", "--host", address, "--data-directory", tmp_path / "data")])
        run_together(
            make_command(
                name,
                "mount",
                tmp_path / "mounts" / str(index),
                "--count=2",
                "--metrics-addresses",
                f"{address}:{next(ports)}",
            )
            for index, name in enumerate(client_names)
        )
        campaign = [binary_directory / "campaign", *SMALL_RUN, "--restore", "--rate=100,100", "--duration=2s"]
        run_together(
            [*campaign, "--json", tmp_path / name / "main.json", *make_host_options(index)]
            for index, name in enumerate(client_names)
        )
        bursts = ["burst", "import", "create", "append", "unaligned-write", "--job=job", f"--host-count={HOST_COUNT}"]
        run_together(make_command(name, *bursts, *make_host_options(index)) for index, name in enumerate(client_names))

    directories = [tmp_path / name for name in ("servers", *client_names)]
    report = subprocess.run(make_command("", "report", *directories), check=True, stdout=subprocess.PIPE, text=True)
    print(report.stdout)
    for phase in ("start of mounts", "dataset", "load at 100/s", "verification", "unaligned-write burst of 4"):
        assert f"| {phase} |" in report.stdout


def test_stop_spares_a_process_that_has_reused_a_recorded_pid(tmp_path):
    with subprocess.Popen([sys.executable, "-c", "input()", "--ready-fd"], stdin=subprocess.PIPE) as process:
        (tmp_path / "processes").mkdir()
        record = {"pid": process.pid, "start_ticks": 0, "metrics_address": None}
        (tmp_path / "processes/meta-0").write_text(json.dumps(record))
        subprocess.run([sys.executable, HOST_SCRIPT, "--output", tmp_path, "stop", "meta"], check=True)
        process.communicate(b"\n")
    assert process.returncode == 0
