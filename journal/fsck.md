# fsck: online, in memory that hardly grows

2027-01-07. fsck has to compare 1.5 billion inodes with their entries, chunks and archive copies while clients change
them. The scan pages are no snapshot, and an entry and its inode can be on different shards.

## Entries against inodes

| Option | Memory for 1.5 billion files (computed) | Verdict |
| --- | --- | --- |
| A map from FID to link count | 24 GB at 16 bytes a file | Too large for a mount |
| One GetInode for each entry | None | 1.5 billion requests, and it cannot find an inode without a name |
| Sort both sides on disk | Scratch space on the client | The mount has none |
| Hash sums in buckets | 12 MB, at 8 bytes for 1,024 files | Chosen |

Each entry adds a hash of (FID, type, parent) to its FID's bucket, and each inode subtracts that hash once for each link.
A quiet, healthy namespace takes one scan. Otherwise a second scan repeats the sums by FID for the unbalanced buckets
only, about 4 million inodes at a time, and gives the suspects.

A suspect is no fault yet: a rename can move an entry across the scan's cursor. Repeating the scan until the suspect goes
away would only make a false error unlikely. Instead fsck reads the inode before and after another scan. Every link,
unlink and rename sets the ctime, so an unchanged inode means that the scan saw exactly its entries. It takes three such
rounds, because a scan, unlike a read, does not wait for a transaction's intent. The price: a fault on an inode that
keeps changing goes unreported in that run, and a busy cluster takes three scans instead of one.

## Reachability

A table of all directories' parents would take 16 bytes a directory, or 480 MB for 30 million. Given the link check, only
a loop can make a directory unreachable, and every directory of a loop has an entry. So fsck walks up from each
non-empty directory with GetInode, and remembers up to a million directories that it has cleared. A loop counts if three
walks see it with the same ctimes.

## Chunks and archive copies

Shards and nodes list their items in id order, and an id starts with its FID and so with its shard. The comparison is a
merge of sorted streams, with one page of each in memory. A difference is a suspect, and is looked at five times over
4 s, because a third replica's write or a deletion may be on its way. The shard's verdict comes after the node's
listing: a chunk that was referenced before and is live after was live throughout.

A chunk whose verdict is "pending" is not counted, since fsck must not fence a writer's epoch. So a collector that never
fenced would show in `unconfirmed_chunks` of `firn status`, and not here.

## What the tests found

- The unit test that changes the namespace before every request never ended. The chunk listing ended only with an empty
  page, and one new chunk for each round trip kept it going. The listings now mark their last page. The data nodes'
  inventory comparison used the same listing.

## Measured

144,437 files in 1,445 directories, each with 3 replicas and 2 archive copies: 1.4 s. One run, on a 32-core machine with
a load average of 60. 100 million released files on 3 shards and 3 machines, with changes during the first 2 minutes: 1,115 s, and 37 MiB
in the mount. The leaders' event loops were 50 to 80% busy and the mount 18%; each inode costs a seek for its extents. The
code for more than one pass over the buckets has probably not run.
