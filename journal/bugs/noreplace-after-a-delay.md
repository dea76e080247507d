# `RENAME_NOREPLACE` gave `EEXIST` for a source that had gone

**Found by** one failure of a racing test in a whole run on a loaded machine. Ten repeats passed.

**Cause.** The kernel looks up the source, then the target, and gives `EEXIST` without a request. `LookupGuard` inspected the caller only if the
source had had a lease and the two lookups were within 10 ms. A caller that waited for a CPU passed unchecked. By the code, so did each caller in a
changing directory with over 16 clients, where names get no lease. A test that starves the caller between the lookups gave `EEXIST` at its first run.

| Option | Outcome |
| --- | --- |
| A longer bound | Not built. Any bound fails under load, and it does nothing for names without a lease |
| Inspect the caller at each lookup that follows one of a name without a lease | Not built in this form. Each `stat` in a crowded directory would read `/proc` |
| The same, unless the thread has since sent a `GETATTR` or `OPEN` for that inode, or was seen in another call (chosen) | A rename sends neither between its lookups |

**Cost.** One read of `/proc/TID/syscall` at a successful lookup, if the thread's previous name has no lease any more and only got a lookup. Not measured.

**`EINVAL` for `EEXIST`.** When the source's lease had expired, the guard reported the target as absent so that the shards would decide. For a target inside the
source, the kernel's loop check then answered first. That case now uses the kernel's retry, as a target with a dentry does.

**Left.** The inspection gives up if the caller has not blocked 1 s after it has queued its request. The kernel then decides.

**Tests.** `test_starved_rename_noreplace_reports_no_target_that_appeared_after_the_source_had_gone`, `test_noreplace_onto_an_entry_of_the_source_gives_eexist`.
