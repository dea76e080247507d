# Partly released files kept the tier full

**Found by:** a model's independent test of the archive tier.

**How it showed:** After most of several released files was overwritten, the tier stayed at 99%, and their archives failed with
`ENOSPC`.

**Cause:** An archive needs a restore first, which reserved the whole object although 4 KiB were released, and was not admitted
above the high watermark.

**Fix:** A restore reserves an upper bound of the released bytes. It is admitted above the high watermark if no release can make
space below it.

At first the mover still wrote the whole released range; see `restore-writes-overwritten-bytes.md`.

**Cost:** None measured.

**Test:** `test_restore_admission.py`: the last two tests
