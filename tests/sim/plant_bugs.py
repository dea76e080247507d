#!/usr/bin/env python3
"""Measures the simulator: plants one bug at a time in a copy of the tree, and runs seeds until one fails."""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]

# Name: the file under src/, the text to replace, and its replacement.
BUGS = {
    "wal_not_synced": ("raft/wal.cc", "segment.file->WriteAndSync(", "segment.file->Write("),
    "wal_name_not_synced": ("raft/wal_segments.cc", "if (status.ok()) status = co_await disk.SyncDirectory", "// "),
    "vote_before_catching_up": ("raft/core.h", "bool is_current_ = false;", "bool is_current_ = true;"),
    "vote_for_shorter_log": (
        "raft/election.cc",
        "return {request.last_term(), request.last_index()};",
        "return {request.last_term() + 9, request.last_index()};",
    ),
    "read_lease_never_ends": ("raft/leader.cc", "&& now < lease_end_;", "&& now < kNoDeadline;"),
    "chunk_not_synced": ("data/segment_writer.cc", "shared_file_->WriteAndSync(", "shared_file_->Write("),
    "chunk_checksum_skipped": ("data/segment_store.cc", "if (!VerifyBlocks(record, first_block, *data))", "if (false)"),
    "archive_not_synced": ("archive/simulated/volume_files.cc", "co_await writable.file->Sync()", "Status()"),
    "volume_erased_before_repack": (
        "archive/catalog.cc",
        "if (record.copy_count() == 0) update.batch.Put(",
        "if (record.copy_count() == 0 || record.repack_reason() != 0) update.batch.Put(",
    ),
    "moved_copy_rejected": ("mover/unreadable_copies.cc", "IsCopyLost(result->code())", "true"),
    "restore_checksum_skipped": (
        "archive/volume_reader.cc",
        "if (piece.checksum == expected_checksum ||",
        "if (true ||",
    ),
    "attempt_check_skipped": ("meta/hsm/records.cc", "action.attempt() == attempt.attempt()", "true"),
    "unlink_keeps_action": ("meta/hsm/requests.cc", "actions.EndAll(pb::STALE);", ""),
    "unlink_keeps_archive_copy": ("meta/hsm/requests.cc", "RetireObject(state, inode);", ""),
    "undelete_keeps_purge_record": ("meta/hsm/detached_objects.cc", "RemovePurgeRecord(state, id);", ""),
    "expiry_ignores_intents": (
        "meta/namespace/undelete.cc",
        "undelete->purge_clock_ns());",
        "undelete ? clock_ns : 0);",
    ),
    "write_keeps_archive_attempt": ("meta/hsm/requests.cc", "actions.FailAttempt(pb::BUSY);", ""),
    "epoch_fence_ignored": (
        "meta/namespace/commit_write.cc",
        "< inode.min_write_epoch()",
        "< inode.min_write_epoch() / 100000",
    ),
    "permission_lease_not_revoked": ("meta/state/shard_state.cc", "bits |= pb::LEASE_PERM;", "bits |= 0;"),
    "layout_lease_not_revoked": ("meta/state/shard_state.cc", "pb::LEASE_LAYOUT | pb::LEASE_ATTR;", "pb::LEASE_ATTR;"),
    "announcement_ignored": (
        "client/directory_subscriptions.cc",
        "return RecordName(directory, name);",
        "return (void)name;",
    ),
    "incoming_names_omitted": (
        "meta/server/leader_core.cc",
        "if (name.fid() == directory)",
        "if (name.fid() == directory + 1)",
    ),
    "project_not_checked": ("meta/namespace/check_steps.cc", "if (splits_links || (", "if (splits_links && ("),
    "deleted_inode_keeps_usage": ("meta/state/shard_state.cc", "GetCharge(*previous), {});", "{}, {});"),
    "no_grace_period": ("meta/lease/session_table.h", "return detached_count_ == 0 ||", "return true ||"),
    "session_lease_ignored": ("client/lease_cache.h", "std::max(session_expiry_, expiry);", "expiry + 1h;"),
    "renewal_before_acknowledgement": (
        "meta/lease/revocation_queue.cc",
        "if (released_count_ > 0 || end <= now) return 0s;",
        "if (released_count_ > 0) return session_lease_duration_;\nif (end <= now) return 0s;",
    ),
    "directory_revocation_ignored": ("meta/lease/change_barrier.cc", "else if (each.revocations)", "else if (false)"),
    "read_not_delayed": (
        "meta/server/read_service.cc",
        "co_await PendingChange::WaitUntilVisible(change);",
        "(void)change;",
    ),
    "vote_before_revocation": (
        "meta/server/transaction_participant.cc",
        "co_await PendingChange::WaitUntilVisible(applied->change);",
        "",
    ),
    "finish_before_revocation": (
        "meta/server/transaction_coordinator.cc",
        "co_await PendingChange::WaitUntilVisible(std::move(change));",
        "(void)change;",
    ),
    "loop_check_skipped": ("meta/server/directory_move.cc", "if (fid == move.fid())", "if (false)"),
    "recovery_always_commits": (
        "meta/server/parallel_commit.cc",
        "co_await FinishParallelCommit(index, std::move(decision), has_passed);",
        "co_await FinishParallelCommit(index, std::move(decision), has_passed || true);",
    ),
    "move_lock_released_early": (
        "meta/server/directory_move.cc",
        "prefetch.CancelAll();",
        "prefetch.CancelAll(); ReleaseMoveLock(transaction, false);",
    ),
    "retry_applied_again": ("meta/state/session_store.cc", "reply != session->second.replies.end()", "false"),
    "overtaken_grant_accepted": ("client/lease_cache.cc", "if (granted_sequence >= highest_sequence_)", "if (true)"),
    "timeout_reported_as_not_applied": ("cluster/shard_router.cc", "call.may_have_applied = true;", ""),
}
# For firn_mount_sim. Most undo the fix of a bug in journal/.
MOUNT_BUGS = {
    "late_reply_not_followed": (
        "fuse/kernel/kernel_cache_replies.cc",
        "if (!reply->HasNextRequest()) {",
        "if (false) {",
    ),
    "equal_renames_unguarded": (
        "fuse/handlers/lookup_handler.cc",
        "if (guard_.NeedsCheck(",
        "if (false && guard_.NeedsCheck(",
    ),
    "kernel_size_not_raised": (
        "fuse/kernel/content_invalidator.cc",
        "const bool has_reader =",
        "version.size = 0;\nconst bool has_reader =",
    ),
    "pages_not_dropped": (
        "fuse/kernel/content_invalidator.cc",
        "if (std::exchange(files_.GetOpenFile(fid).has_new_pages, false))",
        "if (false)",
    ),
    "refilled_pages_stay": ("fuse/kernel/write_tracker.cc", "if (begin >= end) co_return;", "co_return;"),
    "attributes_not_invalidated": (
        "fuse/kernel/kernel_cache.cc",
        "invalidations.Spawn(InvalidateAttributes(lease.fid(), /*includes_ended_grant=*/kernel_call_id == 0));",
        "",
    ),
    "directory_times_kept": (
        "fuse/kernel/directory_times.cc",
        "co_return error_number == 0;",
        "co_return true;",
    ),
    "status_taken_for_check": (
        "fuse/callers/check_detector.cc",
        "call.IsUnknown() || call.LocksParent()",
        "true",
    ),
    "cached_status_kept": ("fuse/kernel/kernel_cache.cc", "EraseCheckStatus(fid);\n  reply_cache_", "reply_cache_"),
    "cached_acl_kept": ("fuse/kernel/kernel_cache.cc", "reply_cache_.EraseAcl(fid);", ""),
    "lock_queue_not_drained": (
        "fuse/kernel/lock_queue_monitor.cc",
        "return is_admitted;",
        "return is_admitted || true;",
    ),
}
BUGS |= MOUNT_BUGS


def build_simulator(tree, simulator, job_count):
    subprocess.run(["ninja", "--quiet", f"-j{job_count}", "-C", tree / "build", simulator], check=True)


def find_failure(tree, bug, seed_count, job_count):
    """Returns the lowest failing seed with its message, or None."""
    path, original_text, defective_text = BUGS[bug]
    simulator = "firn_mount_sim" if bug in MOUNT_BUGS else "firn_sim"
    source_file = tree / "src" / path
    source = source_file.read_text()
    if original_text not in source:
        sys.exit(f"{bug}: {path} no longer contains {original_text!r}")
    source_file.write_text(source.replace(original_text, defective_text, 1))
    try:
        build_simulator(tree, simulator, job_count)
    finally:
        source_file.write_text(source)
    command = [tree / "build/bin" / simulator, f"--count={seed_count}", f"--jobs={job_count}", "--max-failures=1"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+) failed: +(.*)", output, re.MULTILINE)
    return min(((int(seed), message) for seed, message in failures), default=None)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="receives the copy and its build")
    parser.add_argument("--bug", action="append", choices=BUGS, help="plant only this bug; may be repeated")
    parser.add_argument("--count", type=int, default=5000, help="seeds to try for each bug")
    parser.add_argument("--jobs", type=int, default=8, help="seeds or compilations to run at a time")
    arguments = parser.parse_args()

    tree = arguments.work_directory
    subprocess.run(
        ["git", "-C", REPOSITORY, "checkout-index", "--all", "--force", f"--prefix={tree.resolve()}/"], check=True
    )
    # The libfuse that scripts/build has installed.
    os.environ["PKG_CONFIG_PATH"] = str(REPOSITORY.resolve() / "build/lib/pkgconfig")
    subprocess.run(["cmake", "-G", "Ninja", "-S", tree, "-B", tree / "build"], check=True, stdout=subprocess.PIPE)
    missed_count = 0
    for bug in arguments.bug or BUGS:
        failure = find_failure(tree, bug, arguments.count, arguments.jobs)
        missed_count += failure is None
        print(f"{bug}: seed {failure[0]}: {failure[1][:160]}" if failure else f"{bug}: MISSED", flush=True)
    sys.exit(1 if missed_count else 0)


if __name__ == "__main__":
    main()
