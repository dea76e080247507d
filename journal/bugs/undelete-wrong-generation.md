# Undelete returned a replaced version, or an empty file

**Found by** a model's independent test of the archive.

**Symptom.** A file whose inode is on another shard than its name was replaced by rename, and the replacement unlinked at once.
For about one file in 50, `firn undelete` returned the replaced version, or with `-r` neither, and exited with 0. And after
`> file; rm file`, it returned an empty file even with `--outdated`, which used up the record of the archive copy.

**Cause.** A record took its time and sequence from the entry that commits the intent, which can follow the reply and so the
next removal. The state of a deleted file was judged by its size before its archive copy.

**Fix.** The entry that checks a step stamps it, and that entry precedes the reply. The sequence needs this too: on one shard,
a later removal of another inode can overtake the commit. An emptied file with a copy is `outdated`.

**Cost.** Two fields in a step. An emptied file that had been archived now needs `--outdated`, which returns the archived
content; there is no way to get the empty file. Records of different shards are still ordered by wall clocks.

**Tests.** `test_undelete_generations.py`.
