# From a FID to its paths

## The problem

Logs and `fsck` named files only by FID. A directory recorded its parent, but a file recorded nothing, so the only way to a
path was `find -inum`: a walk of up to 1.5 billion names. The answer must cost the main job nothing measurable.

## Options

The first three were judged by counting, not built.

| Option | Cost for each change of a name | Why not |
| --- | --- | --- |
| Scan the shards' entries on request | None | A scan of the namespace, which any user could start |
| A reverse table of (FID, parent, name) | One more write for a create or unlink, two for a rename | It stores every name twice, and adds half to the two writes of an imported file |
| Parent and name in the inode | No write, but each stub grows by its name | Names do not compress as the other fields of neighbouring stubs do |
| **Only the parent in the inode** | No write: create, link, rename and unlink store the inode anyway | Chosen |

The parent takes 11 bytes in an inode and 9 in a stub, before compression, with the same value in neighbouring files.
Planning and applying a create, rename or unlink on an in-memory store took 0.18 µs more of about 9 µs, in each of three
alternating runs. That is 2% of the state machine alone; the main job itself was not timed.

The price is a listing of each directory on the path, so a lookup costs as much as `ls -f` of those directories. FIDs are
resolved in batches that share the listings. On a loaded machine, the last of 200,000 files in a directory took 0.13 s, and
4,216 FIDs from that directory 1.5 s.

The step that changes the link count names the directories that lose and gain the name. So a rename across shards needs
no further message, key or intent, and stored log entries, which lack those fields, replay unchanged.

## Hard links

The list has one directory for each name, up to 32, so that a file with 65,000 links does not make each of them slow.
Table `p` counts the other names by directory. For older files the list is only a hint: the resolver looks for
the names, compares their number with the link count, and reports the difference.

## Concurrent renames

Components that are read one after the other can form a path that never existed. So each name is looked up again after
the last listing, and the attempt is repeated if one has changed. A name that was renamed and renamed back between its
two reads escapes this check; preventing that would need a lock.

## Stored clusters

Their inodes have no list. Each leader reads its shard's entries once, 64 every 20 ms, and sends those of other shards'
inodes to their leaders. That was preferred to a scan for each request, which would never get cheaper for files that are
never renamed. Until all shards have finished, an incomplete answer is "retry later" rather than "unknown".

A page was guessed to cost under a millisecond. With 200,000 stubs it cost each replica about 1.3 ms, or 6% of a core,
so a shard that has other log entries waits 80 ms instead. That run took 78 s, with each metadata node killed once.

## Permissions

Search permission alone would let a user enumerate the names in a directory of mode 0711, because FIDs are sequential.
So a name there is shown only to the owner of that entry or of the file.
