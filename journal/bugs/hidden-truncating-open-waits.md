# A hidden caller's `open` with `O_TRUNC` waited 67 s behind large writes

**Found by** a model's independent test of hidden callers.

**Cause.** The mount cannot tell such an open from a plain one whose first write has queued for the file's lock. To spare parallel writers
short counts, large writes had stopped yielding to either.

**Fix.** They yield after 13 s, as to any other waiter. POSIX allows a short write, whereas the wait broke the bound of 30 s.

| Option | Outcome |
| --- | --- |
| Yield after 22 s, as the first version did | Built and replaced. The truncation then waits for the buffered data, and the test took up to 28 s |
| Recognize a truncation by its read of `security.capability` | Not built. The kernel omits that read if a write has begun since the last attributes arrived |

**Cost.** Large writes of hidden callers that queue for over 13 s behind a new, unused descriptor are now always short, where they had been
so in some runs. `test_plain_opens_leave_large_writes_complete` remains an expected failure.

**Test.** `test_truncating_open_ends_behind_large_writes`.
