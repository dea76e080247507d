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

## The rules as of 0.4.0

The [operator's guide](../docs/operators/import.md) has the contract. These are the details behind it.

### Errors and interruptions

| Event | Result |
| --- | --- |
| A bad line in a file | The whole file is checked first, so nothing is imported. The message names the line, the field and its value. |
| A bad line in a pipe | The lines before it are imported. The message gives the value for `--skip-lines`. |
| A pipe that ends without a newline | Its last line is refused, because it may be truncated. |
| A volume is missing or ends before the copy does; an object is absent or has another size | A bad line. |
| A node is draining, drained or removed | A bad line. |
| The path exists with the same size and checksum or, for a line without a checksum, the same size and mtime | Counted as already imported, unless the file has changed since its import or its last archive. |
| The path exists otherwise, or lies below something that is not a directory | Named and left as it is. The import goes on, and exits with 1. |
| The importer or a server dies | A batch is one log entry, so each file exists completely or not at all. Run it again. |

A second run creates again what users have renamed or deleted since the first; use `--skip-lines` once the tree is in use.

### Imported volumes

Volume `N` of a node is the file or symbolic link `imported/N` in that node's data directory. A copy is the bare content
at its offset, as in an uncompressed tar file. Firn opens these files read-only and never deletes them.

| Event | Handling |
| --- | --- |
| Import | The node adds the copy to its catalog without reading it. From then on scrubbing, repair and `fsck` cover it. |
| Restore | The content is checked against the manifest's checksum. A bad copy is rebuilt from the other on one of Firn's own volumes. If none matches, reads fail with `EIO`. |
| First restore of a file with one location, or with both in one failure domain although the cluster had another | An archive is queued, which replaces the copy by two new ones. The file cannot be released before that has ended. If it fails or is cancelled, the policy repeats it. |
| The volume is absent or too short | Its copies are bad, and are rebuilt from the other location. The rest count as intact again once the volume is back. |
| The volume cannot be opened, or `imported/` is empty or absent | The same, but no copy counts as lost, and a reader without another copy waits. To give the copies up, put an empty file in the volume's place. |
| Purge | The copy leaves the catalog. Its bytes stay on the volume. |

### Files without a checksum

Computing checksums means reading the whole archive, so a manifest may leave them out. Firn then cannot notice damage
that precedes its first read of a file: it takes the bytes of the copy that it reads for the file's content.

| Event | Handling |
| --- | --- |
| Before the first read | Scrubbing and `fsck` find copies that are missing, truncated or unreadable. Such a copy is rebuilt from the other, which counts as the first read. |
| First read | The checksum is computed and stored in the inode. Every later read of either copy is checked against it. |
| First restore | An archive is queued, also with two locations, because nothing shows that the unread copy is the same. It replaces the imported copies by two verified ones. |
| `firn hsm archive` of the stub | Restores it and then archives it, as for a stub with one location. |
| Release | Refused until that archive has ended. If it fails or is cancelled, `firn hsm archive` or the policy repeats it. |

### Synthetic volumes

For tests, a `volume` of the form `synthetic-N` has no file: the archive node computes each byte from its position. Such
a stub is restored through the same drives, movers and checksum as any other. A synthetic copy enters the catalog only
when it is used, so `fsck` does not look for it there, and it is never scrubbed.

```sh
scripts/build client_load
build/bin/client_load manifest --files 1000000 --archive archive-0 archive-1 | firn import --config /tmp/lab/firn.toml -
```

### Objects

| Event | Handling |
| --- | --- |
| Restore | The node downloads the object without holding a drive, and checks its size and checksum before any byte is used. |
| The store fails, or has neither another of the node's objects nor the last one that it restored | An outage: readers wait, and `firn status` shows the reason. |
| The object is absent or has another size, twice, while another one is right. Or two downloads have the same wrong checksum | The second location is used, or the read fails with `EIO`. The node's log and `firn fsck` name it. A read 15 s later tries again. |
| The manifest had a wrong key or checksum | Remove the file, and import the corrected line. |
| Before a file's first restore | `firn fsck` asks for the size of each object that a file still needs, one call each. Only a restore checks the content. |
