# Every writer compacted a shared file

**Found by** a model's measurement with many mounts: 32 mounts wrote 60 MB in blocks of 47,008 bytes and sent 3,459 MB, and 256 mounts wrote 48 MB and stored 13 GB.

**Cause.** Each writer that saw a fragmented layout copied it. One commit won, and the others' chunks were garbage. Each copy was also made while the others were still writing, and so was refused.

| Option | Outcome |
| --- | --- |
| Only the writer of the latest commit compacts | A prototype sent 432 MB. The file stays fragmented if that writer has scheduled nothing, and the freeing of overwritten chunks has the same fault |
| A count of fragments in the inode | Not built. It changes every commit's attributes |
| The shard gives one session a claim | Chosen |

**Fix.** A compactor's fetch of the layout takes a claim of 10 s, and others get `BUSY`. The holder copies only if no other client has changed the file since its own last change or its previous attempt.
A job ends after three refusals without a change by its client, because each fetch recalls another writer's buffering.

**Result.** The 32 mounts send 432 MB, which is three replicas and one compaction (one run).

**Test.** `OnlyOneWriterCompactsASharedFile`.
