# `stat` beside a truncation returned an outdated size

**Found by** a model's independent test under load.

**Symptom.** While a process truncated a file, `stat` on its mount returned the size from before another mount's truncation, with the new mtime.

**Cause.** From before a truncation's `SETATTR` until after its reply, Linux 7.3 gives `stat` its cached size instead of the one in the reply, as a trace of
the FUSE device shows. Only replies had updated the size of a closed file.

**Failed attempt.** Holding the reply until the `SETATTR` had been answered missed both ends of that period.

**Fix.** During a truncation, and for 1 s after another thread's, the mount has the kernel's size set under the inode's lock before it answers. Either
size is then right.

**Still open.** A truncation that begins without a predecessor, if another mount's change and a whole `stat` fit between its path lookup and its request.

**Cost.** Such a `stat` waits for one more `SETATTR`, once for each version of the file, and for up to 2.6 s behind a running truncation.

**Test.** `test_stat_beside_a_truncation_is_not_outdated`.
