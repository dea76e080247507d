# Importing an archive with one object for each file

**Problem.** `firn import` knew only volumes that are files on the node, with XXH3 checksums. Lustre's copytools and S3 sites have one
object for each file, behind tape software or in a bucket, with MD5 or Adler-32.

| Question | Options | Choice, and why |
| --- | --- | --- |
| Where the key lives | The node's catalog, a table in the back end, or the inode | The inode. The catalog may be lost, and a table would be one more thing to back up. Such an inode is stored as a message instead of a compact stub |
| The unit of a recall | A batch of objects as one volume, or one object | One object. A batch would either download 511 files that nobody asked for, or hold a drive while a tape mounts. The shard, the scheduler and the movers then need no change |
| The volume's id | A hash of the key, a counter, or the FID | The FID, assigned when the entry is applied. A hash of 62 bits collides with a probability of about 20% at 1.5 billion objects, and a counter needs agreement between importers. The node also finds the copy from the id |
| Who checks the site's checksum | The mover, or the node | The node, before the object is online, so no byte of a wrong object leaves it. The same pass computes XXH3, which the mover checks, so the node's disk is covered too |
| When a site's object may back a release | After a `stat`, or never | Never. The file counts as one without a checksum, so its first restore archives it again. Nothing then depends on a store that Firn neither owns nor scrubs |
| Proof of absence, without an identity object | Trust exit status 66 and `NoSuchKey`, or ask for a witness | Another imported object must have its size, before and after the repeated answer. A wrong bucket and a bare mount point then look like an outage. The price is that a node's only object is never absent |
| How long a loss lasts | Until an operator acts, or briefly | 15 s. Nothing lists these objects, so the next read is the only occasion to notice that the site has put one back. A `get` that returns the same wrong bytes twice cannot be told from a wrong manifest, and so gives `EIO` only until it is corrected |
| Removing objects at a purge | An option, or never | Never. The interface for them has no such call, and the command's calls have other names than those for Firn's own objects |
| Hard links | Equal keys, or an explicit line | A line. Stores that deduplicate give one key to separate files. The target must have the line's size, owner and mtime, because its own line may have been a conflict with another user's file |

Links take the client's ordinary calls, two or three each, and no new kind of log entry. A hard link first tries its target, and waits for the
earlier batches only if that is absent.

## Measured

With the example script and 2,000 objects of 4 KiB, at a load average above 100 on 32 cores: the import took 3.4 s with one `import-stat` for
each object, and `firn hsm archive -r --wait` restored and archived all of them in 11.4 s.
