# Wrong sizes in simulations with split directories

`firn_mount_sim --split` failed 3 of 650 seeds on a file's size, against 0 of 1,100 without the option. The first guess was a file whose inode is on
another shard than its name. That was wrong: each failure is a product bug that `mount_race_test` reproduces without a seed, on one shard and
without a split. The option changes the schedule and requires two shards; why its rate was higher is not known, and 3 failures are too few to tell.
The causes come from the logs, because the seeds had shifted by the time of the analysis. The checker and the kernel model are unchanged.

| Failure | Cause | Test |
| --- | --- | --- |
| Without faults, `stat` gave 7,168 for a file that went from 4,096 to 12,288 | The shard answered 4,096. Before that response arrived, another mount's write to 12,288 returned and a local write to 7,168 began. `ApplyUncommittedWrites` takes the maximum of the read and the running write | `SizeRaceTest` |
| After an outage, `sendfile` ended before a block that another mount had synced | The shard had classified the reader's mount as slow, and `RevokePages` does not wait for such a session. `sendfile` sends no request | `SendfileRaceTest.MissesAWriteOnASlowMount` |
| With slow callers, `sendfile` ended before a block that another mount had written | The thread of a local `ftruncate` to 10,240 had not processed its reply, so the kernel had the earlier size. `PrepareReply` had already set `min_size` to 10,240, so neither the write's revocation nor an `open` raised the size or waited | `SendfileRaceTest.MissesAWriteDuringAStarvedTruncation` |

## Options

All three are open. None of these was built or measured.

| Failure | Option | Objection |
| --- | --- | --- |
| `stat` | Omit a write that began after the read | The reply is then below `written_end`, which `PrepareReply` takes for a truncation. `RecordShrink` resets the bounds that append detection uses |
| `stat` | Repeat the read | A continuous writer overlaps each repeat, and a bounded count only makes the bug rarer |
| `stat` | Wait for the running write's commit, and use its size | The most promising. That commit waits for other mounts' resizes, so it needs a check for cycles |
| Slow mount | Wait for slow sessions too | One slow mount then delays every write to the file |
| Truncation | Report the pages as outdated, and delay an `open`, while `resizing_replies` has an extension | A starved thread then delays other mounts' writes by up to `kOutdatedPagesTimeout`, and the bug remains beyond that |
