# Another mount's `stat` made a healthy writer's `close` fail

**Found by** a model's independent test of the mount. The fix in `bug-reads-miss-buffer.md` had caused it.

**Symptom.** `dd` filled its link of 100 Mbit/s, another host ran `ls -l`, and `dd` exited with 1. The same happened in 6 of 48 files while the shard's leader was cut
off from the writer alone. The `stat` could also fail with `EAGAIN`, because the commit took over 10 s.

**Cause.** A `stat` needed the commit, and took 1 s without a message for a faulty writer. Polls queue behind uploads, and the repeat of a lost poll came after 1.4 s.

**Fix.** A recalled writer reports the size and the time of its buffer in its next poll. After 0.5 s the shard answers from that report, without a lease, until
anything else changes the file. An `open` that gets such an answer drops the cached pages. A mount that is uploading over 8 MiB says so in its requests and gets 8 s; with 2.5 s the test still failed. A
mount that buffers writes polls every 0.4 s, so a lost poll is repeated after 0.8 s.

**Still open.** A link that is so slow that a smaller upload, or other traffic, delays polls for 1 s makes its mount count as faulty.
The wait of 8 s breaks the guarantee of 1.1 s; `test_paused_uploaders.py` is an expected failure.

**Cost.** A mount that is paused or killed during a large upload delays a `stat` of its buffered files for up to 8.1 s instead of 1.1 s. For 5 s after a buffered
write, a session sends 2.5 polls a second instead of 1. A size from a report is lost with its mount, as on a local disk after a crash.

**Tests.** `test_healthy_writers_beside_stat.py` and `test_recall_timeouts.py`.
