# Users' deletion queues

2027-01-10. A shard bounded its undelete records by one queue for each kind, which all users shared. An independent model-written test evicted another user's deleted directories with 86,000 renames,
and the records of the archived files below them became unreachable. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Store no extended attributes in the records of renames | The same flood then needs 8 million renames, which is minutes |
| Keep a directory's record while archived files' records lie below it | Those are on other shards, and a flood can put one archived file below each directory's ancestor |
| A queue for each owner | A user who may rename another's directory evicts that owner's records |
| A fixed limit for each user | 1,000 users with lock files would keep a billion records |
| **A queue for each kind, caller and owner. Beyond the kind's total the longest are trimmed to a common length, but none below its share** | Chosen |

The share of removed directories is the whole former limit, so no user's activity ever evicts another's. Renames and surplus links have a kind of their own, so they do not evict the same user's directories either.
Archived files have no limit, and stay in the shard's queue. The records from before feature level 10 stay in the shared queues, which no longer grow.

The bounds of a queue are a record instead of a part of the header. So the removal of an unarchived file reads and writes one more key; that was not timed. The leader reads all bounds once a second, in pages, while records expire or a total is exceeded.

## Nearly full disks

A shard that was short of space recorded no file at all. Now each caller and owner has 16,384 records from the first archived file on, about 8 MB by their size, and expiry leaves archived files alone.
The first version recorded only archived files. But the gap of a later unarchived file in the same directory made each of them need `--fid`.
Beyond that a removal still leaves only a gap. The two promises contradict each other there: an unlink must work on a full disk, and a record is larger than the name and the stub that it replaces.
So some finite number of removals either fails or goes unrecorded. [The earlier attempts](bugs/deletions-fill-metadata-disks.md) show what refusing them did.
