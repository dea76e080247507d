# Reports that have no test

| Report | State |
| --- | --- |
| After a machine's suspension, cached names and attributes can be outdated for 1 s | Open. `fuse_permission` and `fuse_update_get_attr` compare with `get_jiffies_64`, which stands still meanwhile, and applications resume together with the mount. Only a hook before the suspension, or no timeouts at all, could prevent it. A test would have to suspend the machine |
| Before Linux 6.16, another mount's `open` can precede the commit that `munmap` starts | Open; see `page-cache.md`. It was observed before shards recalled mapped pages, and has not been repeated on such a kernel since |
| One fault near saturation made a call take 17.6 s | Open, and not repeated. The shard refuses a backlog of over 8 s, but a call may first wait 9 to 11 s for a kernel lock. So under overload only the bound of 30 s is enforced; see `lock-queues.md` |
| `stat`, `link` or `opendir` by path gives `ESTALE` if the name is replaced twice | `test_replaced_names.py` and `test_rename_races.py` cover these calls, and pass |
| An unnamed test failed at a load average near 200 | It cannot be identified. Tests that failed at such a load led to `bugs/contention-of-wrong-directory.md`, `bugs/starved-holder-hides-queue.md` and `bugs/equal-directory-renames-give-estale.md` |
| The audit reported growth for seeds 410 and 9505 | No evidence of a leak. `check_resources` also compares processes that were restarted, and those three had 4 to 17 process ids in the period. Its check is unchanged |
| The audit found no full redundancy for 76 s | Six faults followed each other before their repairs had ended. The two runs with longer pauses met the same limit; see `audit.md` |
| LeakSanitizer's four records of 32 bytes, and the suppressions for RocksDB and Zstandard | Not investigated further. glibc allocates such a record once for each `thread_local` object of a thread; see `sanitizers.md` |
