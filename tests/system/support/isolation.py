"""The tests that `--isolate-mounts` skips, by the documented effect of a caller that the mount cannot see."""

import fnmatch

TESTS_BY_EFFECT = {
    "the mount reads no groups": ["*::test_ordinary_calls_of_a_group_member_read_only_the_groups"],
    "a change other than chmod removes the setgid bit": ["*::test_change_removes_privilege_bits?group_member*"],
    "open starts a restore, and a page fault cannot wait for it": [
        "test_page_faults.py::*",
        "test_zero_copy.py::*",
        *(f"*::test_call_does_not_wait_for_restore?{name}-*" for name in ("open", "rename_over_released", "unlink")),
        "test_blocked_reads.py::*_fails_at_once_*",
        "*::test_read_times_out_and_later_succeeds*",
        "*::test_read_after_a_short_count_reports_the_error",
        "*::test_stub_has_no_holes",
        "*::test_holes_are_punched_in_released_file?parts]",
    ],
    "any signal interrupts a waiting read": ["test_blocked_reads.py::*handled_signal*"],
    "access and chdir ignore root squash": ["*::test_root_squash"],
    "a path waits for a change that a paused mount delays": ["*::test_paused_mount_delays_only_calls_on_its_name*"],
    "F_GETLK reports no pid": ["*::test_waiter_can_be_interrupted_and_gets_lock_of_killed_holder?same_mount-fcntl]"],
    "an open directory does not follow a move": ["test_moved_directories.py::*"],
    "a call that races a change on another mount fails instead of being repeated": [
        "test_rename_races.py::*escapes_a_rename_over_it*",
        "*::test_open_file_can_be_linked_after_a_link_on_another_mount_raced_with_its_removal*",
        "*::test_rename_noreplace_reports_no_target_that_appeared_after_the_source_had_gone*",
        "*::test_rename_over_a_non_empty_directory_that_keeps_moving",
        "*::test_open_descriptor_follows_a_truncate_and_rewrite?r+b]",
    ],
}


def find_isolation_effect(item):
    """Returns why the test `item` cannot pass on an isolated mount, or None."""
    name = f"{item.path.name}::{item.name}"
    for effect, patterns in TESTS_BY_EFFECT.items():
        if any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns):
            return effect
    return None
