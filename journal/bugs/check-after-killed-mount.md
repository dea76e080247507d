# Open: a check right after a mount's death is not final

- **Found by:** an independent model-written test of the fixes in [ended calls](../ended-calls.md).
- **Shown by:** A mount was killed during appends. Another host read the log at once, missed the failed record and added it. 3 of 120 logs then had it twice,
  and none with a check after 1.5 s. Version 0.4.0 does the same.
- **Cause:** The kernel fails the call at the moment of the death, while its request is on its way or in the log. Until its commit, leases and the leader show the old state.
  The repeat of an overtaken request can likewise follow another host's write, if it arrives within its grace period.
- **Attempt:** Rejecting overtaken requests covers later changes, and reads at the leader from 100 ms on. To cover all reads, each change would have to revoke all leases, block reads,
  and then have its mount confirm it, which doubles its latency.
- **Proposed fix, not built:** `AbortWatchdog` keeps `/dev/fuse` open until the attempts have expired, so that the calls fail only then. That delays each restart of a killed
  mount, and misses `umount -f` and a kill of both processes.
- **Test:** `test_check_right_after_a_killed_mount_is_final`.
