"""Checks the Promela models in specs/ exhaustively with spin. Each defective variant must give its counterexample."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

SPECS_DIRECTORY = Path(__file__).parents[3] / "specs"
DEADLOCK = "invalid end state"
ASSERTION = "assertion violated"

DEFECTIVE_VARIANTS = [
    ("restore", "DEFERRED_PAGE_READ", DEADLOCK),
    ("restore", "NO_ATTEMPT_CHECK", ASSERTION),
    ("restore", "NO_CANCEL", ASSERTION),
    ("leases", "ACK_NEEDS_KERNEL_LOCK", DEADLOCK),
    ("leases", "NO_SEQUENCE_CHECK", ASSERTION),
    ("leases", "NO_READ_DELAY", ASSERTION),
    ("leases", "NO_GRACE_PERIOD", ASSERTION),
    ("session_leases", "RENEW_AFTER_RELEASE", ASSERTION),
    ("session_leases", "UNCAPPED_RENEWAL", ASSERTION),
    ("session_leases", "NO_DIRECTORY_WAIT", ASSERTION),
    ("session_leases", "LIST_AFTER_LATEST", ASSERTION),
    ("session_leases", "OVERTAKEN_LISTING", ASSERTION),
    ("session_leases", "CHAINED_CHANGES", ASSERTION),
    ("subscriptions", "NO_INCOMING_NAMES", ASSERTION),
    ("subscriptions", "NO_ANNOUNCEMENT_WAIT", ASSERTION),
    ("subscriptions", "EXEMPT_EARLIER_REQUEST", ASSERTION),
    ("subscriptions", "REPLACE_ON_START", ASSERTION),
    ("intents", "SOURCE_FIRST", DEADLOCK),
    ("intents", "REVOKE_AFTER_DECISION", ASSERTION),
    ("intents", "EARLY_FINISH", ASSERTION),
    ("intents", "NO_MOVE_LOCK", ASSERTION),
    ("parallel_commit", "NO_READ_LEASE", ASSERTION),
    ("parallel_commit", "ABORT_BEFORE_LOGGING", ASSERTION),
    ("parallel_commit", "RECOVERY_ABORTS", ASSERTION),
    ("parallel_commit", "RECOVERY_COMMITS", ASSERTION),
    ("parallel_commit", "RESOLVE_IGNORES_STAGED", ASSERTION),
    ("parallel_commit", "STALE_FIND", ASSERTION),
    ("parallel_commit", "FIND_BEFORE_REVOCATION", ASSERTION),
    ("parallel_commit", "NO_GRACE_PERIOD", ASSERTION),
    ("parallel_commit", "FINISH_ANY_INDEX", ASSERTION),
    ("split", "FILTER_BEFORE_LOCK", ASSERTION),
    ("split", "NO_OWNER_CHECK", ASSERTION),
    ("split", "EARLY_PARTITIONS", ASSERTION),
    ("split", "WAITING_PARTITIONS", DEADLOCK),
    ("split", "RMDIR_OF_OWN_PARTITION", ASSERTION),
    ("old_disk", "NO_CATCH_UP", ASSERTION),
    ("old_disk", "UNCONFIRMED_LEADER", ASSERTION),
]


def verify_model(model, work_directory, *defines):
    """Generates, compiles and runs the verifier of `model`, and returns its output."""
    shutil.copy(SPECS_DIRECTORY / f"{model}.pml", work_directory)
    for command in (
        ["spin", *(f"-D{define}" for define in defines), "-a", f"{model}.pml"],
        ["cc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"],
        ["./pan", "-m1000000", "-n"],
    ):
        result = subprocess.run(command, cwd=work_directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("model", sorted(path.stem for path in SPECS_DIRECTORY.glob("*.pml")))
def test_model_has_no_counterexample(model, tmp_path):
    output = verify_model(model, tmp_path)
    assert "errors: 0" in output, output
    assert not re.search("Search not completed|max search depth too small|out of memory", output), output


@pytest.mark.parametrize(("model", "define", "expected_error"), DEFECTIVE_VARIANTS)
def test_defective_variant_has_counterexample(model, define, expected_error, tmp_path):
    output = verify_model(model, tmp_path, define)
    assert f"pan:1: {expected_error}" in output, output


def test_layout_lock_variant_has_the_lustre_cycle(tmp_path):
    assert f"pan:1: {DEADLOCK}" in verify_model("restore", tmp_path, "LAYOUT_LOCK")
    command = ["spin", "-DLAYOUT_LOCK", "-t", "restore.pml"]
    final_state = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    lines = (tmp_path / "restore.pml").read_text().splitlines()
    positions = re.findall(r"\((\w+):1\) restore.pml:(\d+)", final_state)
    waits = {(process, lines[int(line_number) - 1].strip()) for process, line_number in positions}
    assert ("NamespaceCall", "acquire(layout_lock);") in waits, final_state
    assert ("Mover", "acquire(parent_lock);") in waits, final_state
