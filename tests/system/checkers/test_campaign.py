"""The benchmark's checks must notice a wrong file system. These tests use a local directory."""

import json
import os
import signal
import subprocess

import pytest

from support.marks import requires_root
from support.processes import is_stopped
from support.waiting import wait_until

SMALL_RUN = ["--files=200", "--bytes=2MiB", "--directories=10", "--duration=1s", "--threads=16"]


@pytest.fixture
def run_campaign(binary_directory, tmp_path):
    """Returns a function that runs the benchmark, calls `tamper` on its files before the load, and gives the report."""

    def run_with_tampering(tamper, *arguments):
        mount, report_path = tmp_path / "mount", tmp_path / "report.json"
        mount.mkdir()
        command = [binary_directory / "campaign", *SMALL_RUN, *arguments, "--stop-before-load", "--json", report_path]
        with subprocess.Popen([*command, "--mount", mount, mount]) as process:
            try:
                wait_until(lambda: is_stopped(process.pid), "the end of the setup")
                tamper(list(mount.rglob("*.nc")))
            finally:
                process.send_signal(signal.SIGCONT)
        report = json.loads(report_path.read_text())
        assert process.returncode == (0 if report["passed"] else 1)
        return report

    return run_with_tampering


def invert_last_bytes(paths):
    for path in paths:
        if content := path.read_bytes():
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 0xFF]))


def test_correct_file_system_passes_with_documented_mix(run_campaign):
    def check_depths(paths):
        root = os.path.commonpath(paths)
        assert all(4 <= len(path.relative_to(root).parts) <= 8 for path in paths)

    report = run_campaign(check_depths, "--rate=5000", "--create-size=100", "--seed=1")
    assert report["passed"]
    (step,) = report["steps"]
    assert step["all"]["count"] + step["dropped_count"] == pytest.approx(5000, rel=0.1)
    assert step["stat"]["count"] / step["all"]["count"] == pytest.approx(0.6, abs=0.05)
    assert all(step[operation]["count"] > 0 for operation in ("create", "rename", "unlink"))
    assert 0 < report["dataset_removal_count"] <= 20


def test_short_steps_hold_no_rate_until_a_long_one_confirms_it(run_campaign):
    arguments = ["--step-duration=500ms", "--hold-duration=1500ms", "--initial-rate=200", "--p99-limit=20s"]
    report = run_campaign(lambda paths: None, *arguments)
    assert [step["offered_rate"] for step in report["steps"]] == [200, 400, 400]
    assert report["steps"][-1]["duration_seconds"] >= 1.5
    assert report["held_rate"] == 400


@requires_root
def test_group_member_makes_the_calls_below_protected_directories(run_campaign, tmp_path):
    assert run_campaign(lambda paths: None, "--rate=2000", "--protected-levels=2")["passed"]
    (root,) = (tmp_path / "mount").iterdir()
    assert {path.stat().st_mode & 0o777 for path in (root, *root.iterdir())} == {0o750}
    assert any(path.stat().st_uid != 0 for path in root.rglob("*.nc"))


@pytest.mark.parametrize(
    ("tamper", "expected_message"),
    [
        (invert_last_bytes, "wrong bytes"),
        (lambda paths: [path.unlink() for path in paths], "ENOENT"),
        (lambda paths: [os.truncate(path, 0) for path in paths], "size is 0"),
        (lambda paths: paths[0].with_name("resurrected").touch(), "extra name resurrected"),
    ],
    ids=["corrupted", "lost", "truncated", "extra"],
)
def test_wrong_file_system_fails(run_campaign, tamper, expected_message):
    report = run_campaign(tamper, "--rate=2000", "--tolerate-faults")
    assert not report["passed"]
    assert any(expected_message in example for example in report["wrong_answer_examples"])


def test_stale_answers_are_counted_apart_but_final_state_must_be_right(run_campaign):
    report = run_campaign(lambda paths: [os.truncate(path, 0) for path in paths], "--rate=2000", "--allow-stale")
    assert report["stale_answer_count"] > 0
    assert all(example.startswith("final ") for example in report["wrong_answer_examples"])
    assert not report["passed"]


def test_steps_report_the_costs_of_a_cluster(binary_directory, tmp_path):
    report_path = tmp_path / "report.json"
    arguments = ["--cluster", tmp_path / "c", "--mount-count=2", "--no-restore", "--rate=200", "--json", report_path]
    subprocess.run([binary_directory / "campaign", *SMALL_RUN, *arguments], check=True)
    (step,) = json.loads(report_path.read_text())["steps"]
    costs, operation_count = step["costs"], step["all"]["count"]
    assert round(costs["fuse_requests"]["UNLINK"] * operation_count) == step["unlink"]["count"]
    assert round(costs["rpcs"]["Mutate"] * operation_count) >= step["unlink"]["count"]
    assert {"caller", "mount", "meta"} <= costs["cpu_us"].keys()
