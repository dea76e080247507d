# `lseek` on a read-only mount gave the size from before a truncation

**Found by** a model's independent test of the mount.

**Symptom.** A file had cached pages on a read-only mount, and another mount shortened it. `SEEK_END` then kept giving the former size.

**Cause.** Such a mount lowers the kernel's size with `statx`. It drops the last page before the reply, which makes the kernel discard that reply, and nothing repeated the call.

**Fix.** `ResizeCall` calls `statx` twice. The second request drops no page. Until the lower size has been observed, each request for the attributes starts another resize,
and `lseek` is restarted.

**Failed attempt.** With the second `statx` alone, the test failed in 2 of 5 runs. An `lseek` can precede that reply, and a `stat` makes the kernel discard it too.

**Cost.** One more `GETATTR` for each such resize.

**Test.** `test_seek_on_read_only_mount.py`.
