# Repeated imports

**Problem.** The only sign that a line had been imported was its path. Once a user had removed or renamed the file, a
repeated import created it again, and it always reset the directories. Once a file without a checksum had been archived
again, nothing showed from which location it had come, so a corrected line passed for the imported one.

The options were compared on paper.

| Option | Result |
| --- | --- |
| The deletion records of `firn undelete` | Rejected. They expire, and a rename leaves none. |
| A tombstone when an imported name goes | Rejected. It puts a write into `unlink` and `rename`, needs a flag that outlasts each archive, and is keyed by a directory that may go too. |
| A record for each manifest or batch | Rejected. One corrected line, a split manifest or `--skip-lines` changes the hash, and the other lines would be applied again. |
| A file beside the manifest | Rejected. Pipes have none, and it would not follow a restore of the metadata. |
| A record for each line, keyed by its path | Chosen. |

The key is the hash of the directory's path and the hash of the line without its atime. It is on the shard on which an
import creates that directory. The command reads a batch's records before it creates any directory, so a removed tree
stays removed. A corrected line has another hash, so "remove the file and import the line again" works as before.

The entry that creates a file also writes its record. That is the shard that is read unless the directory is split or
existed before; the command then writes the record there afterwards, and the file's shard still refuses a second
creation. The records of directories and links are written just after their creation. So an import that is killed
between the two can apply those few lines once more.

A directory's line also records its owner and mode, for the case that it is skipped and a new line needs the removed
directory. The first version kept them only in the command's memory, which [exposed files](bugs/reimported-directory-is-public.md).

The same line is sometimes meant to be imported again, for example after a trial import and `rm -r`. The summary
therefore counts the skipped lines and names `--reapply`.

The comparison of locations, owners and modes is the command's own, so it works at each feature level. Without a record
it reports a conflict whenever it cannot show that the file is that of the line.

**Cost.** An import of 2 million synthetic files into one metadata node with two shards, three times with each version
in turn on a busy machine:

| | 0.4.0 | With the records |
| --- | --- | --- |
| CPU time of the metadata node | 29.6 to 31.1 s | 46.3 to 49.9 s |
| CPU time of the command | 7.9 to 8.1 s | 8.4 to 8.6 s |
| Size of a backup | 84.9 MB | 100.8 MB |

Each line costs two reads of an absent key and one write. A record stays after its file is removed.

**Left.** A line without a record and without a checksum, whose file has been archived again, is a conflict and gets no
record. So a later import brings the file back if a user has removed it. The locations are gone by then, so such a line
cannot be told from a corrected one, and a record would make a corrected line count as imported.
