# A reported buffer was taken for stored data

**Found by** a model's independent test of the mount. The reports of `stat-fails-healthy-writer.md` had caused both faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `sync FILE` on another mount succeeded, and the file was empty after its writer's mount had been killed | The `open` no longer waited for the commit, and `fsync` flushed only its own mount | Without a write mode or a lease on the attributes, `fsync` reads the layout, which waits for the recall |
| For 30 s after a mount was killed, `stat` showed its lost buffer, so `rsync --append` left zeros | A report lasted until its session expired | The shard discards it once the writer has been silent for 2 s |

**Cost.** One request for such an `fsync` of a read-only descriptor, which gives `ETIMEDOUT` in an outage. A writer that is silent for 2 s beside a `stat`
gets the error of a missed read even if it had reported its buffer.

**A regression**, found by a model's independent test. That `fsync` kept the kernel's lock of the file for 20 s if the writer reached no data node, so a `chmod`
gave `EAGAIN` after 18 s. It now gives `ETIMEDOUT` after 2 s if such a call waits. A fixed timeout of 5 s was too long for queued calls of `fsync`.

**Not covered.** An open for writing waits only 5 s for the other mount's commit, and the `fsync` of its descriptor does not wait for the rest.

**Tests.** The first two of `test_calls_beside_uncommitted_buffers.py`, and `test_calls_behind_remote_fsync.py`.
