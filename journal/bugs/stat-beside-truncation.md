# `stat` beside a truncation returned an outdated size

**Found by** a model's independent test under load.

**Symptom.** While a process truncated a file, `stat` on its mount returned the size from before another mount's truncation, with the new mtime.

**Cause.** From before a truncation's `SETATTR` until after its reply, Linux 7.3 gives `stat` its cached size instead of the one in the reply, as a trace of
the FUSE device shows. Only replies had updated the size of a closed file.

**Failed attempt.** Holding the reply until the `SETATTR` had been answered missed both ends of that period.

**Fix.** During a truncation, and for 1 s after another thread's, the mount has the kernel's size set under the inode's lock before it answers. Either
size is then right.

**A second trigger.** A record of 176,034 calls under faults had one more such `stat`, on a mount with `--cache-file-names`. A load of only `stat` and
`truncate` gave 6 in 59,483 calls, and two aligned calls on a path in `/proc` 142 in 2,168. Both paths cause no `LOOKUP`, so only the `GETATTR` of the
truncation's permission check could update the kernel's size. The mount recognized it as a check, and made the kernel discard the reply in order to
recall no other mount's buffer. The check of `truncate` now gets the full attributes: 0 in 107,310 calls. The first guess was that the thread of the previous
truncation must not be exempt from the resize. That also gave 0 under the load, where each truncation has a predecessor, but 735 in 2,225 without one.

**Still open.** A truncation that begins without a predecessor, if another mount's change and a whole `stat` fit between its path lookup and its request.

**Cost.** Such a `stat` waits for one more `SETATTR`, once for each version of the file, and for up to 2.6 s behind a running truncation.

**Tests.** `test_stat_beside_a_truncation_is_not_outdated` and `test_stat_without_a_lookup_is_not_outdated_at_the_start_of_a_truncation`.
