# A buffer's report replaced an mtime that had been set

**Found by** a model's reading of a simulator failure, and shown in a unit test. The fix in `stat-fails-healthy-writer.md` had caused it.

**Symptom.** A commit had applied `utimensat`, but its reply was late. Another mount's `stat` then gave the time of the last write.

**Cause.** The shard rejects reports only after a change during the recall. This commit preceded the recall.

**Fix.** A writer sends no report while a commit that sets times is unanswered.

**Cost.** That `stat` waits for the reply.

**Test.** `BufferReportDoesNotUndoACommittedMtime`.
