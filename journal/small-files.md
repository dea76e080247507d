# Small files and tree walks through the mount

2027-01-07. The problem: tar extracted 8 KiB files at half the rate of MooseFS, and `find` and `du` were 2 to 6 times slower.

## Counted requests

From `strace` on the mount, for 1,000 files of 8 KiB in 10 directories:

| For each file | FUSE requests | Before | After |
| --- | --- | --- | --- |
| tar as root | LOOKUP, CREATE, 2 GETXATTR, 2 WRITE, 3 SETATTR, FLUSH, RELEASE | a lookup, 5 commits, 3 chunk writes and their sync | a lookup, 4 commits |
| tar as another user | the same without chown and chmod | a lookup, 3 commits, the chunk | a lookup, 2 commits |
| open, read, close in Python | LOOKUP, OPEN, IOCTL, READ, RELEASE | 3 round trips | 2 |
| `du` | LOOKUP | none for the first 256 of a directory, then 1 | 2 for each page of up to 1,024 |
| `ls -l` | 2 LOOKUP, GETXATTR | the same | the same |
| `rm -rf` | LOOKUP, UNLINK, FORGET | a commit, and a poll that overlaps it | the same |

The guess that `rm -rf` paid a round trip for its lookup was wrong for small directories: the listing had leased it.

**The roofline.** On the idle machine a FUSE request takes about 80 us (`ls -l`: 237 us for three). The mount's handler is
6% of its samples during `du`; the rest is polling and the wakeup of the caller on a halted virtual core. A commit takes
about 600 us. So tar as root needs 11 × 80 + 4 × 600 us, or 305 files a second, and `du` cannot pass 12,500. Only fewer
requests help, and the kernel sends a LOOKUP for each stat unless it may cache file names (`kernel-caching.md`).

## Changes

Files a second on an idle machine, one run each, at 3,000 files (300 in parentheses):

| | Before | Times in the commit, lazy prefetch | And inline data | MooseFS |
| --- | --- | --- | --- | --- |
| untar as root | 192 (177) | 230 (211) | 298 (310) | 376 (367) |
| read 8 KiB | 1,253 (1,248) | 1,286 (1,268) | 1,915 (2,080) | 1,143 (1,109) |
| `find` | 26,600 (7,400) | 66,300 (10,100) | 61,900 (10,800) | 75,300 (42,100) |
| `du` | 8,260 (6,190) | 7,130 (6,340) | 8,180 (6,220) | 16,200 (10,300) |
| `ls -lR` | 4,950 (7,330) | 6,000 (5,210) | 4,220 (4,240) | 4,300 (3,850) |

Each change touches its own rows: the times gain 20% for untar, the prefetch 2.4 times for `find`, and inline data 30% for
untar and 50% for reads. `du` and `ls` gain nothing; the last two columns run the same code for them, and show the noise.

**Times in the commit.** tar and `cp -p` call `futimens` while the data is still buffered, which was a flush and then a
second entry. Both are now one entry with two results, so a refused `futimens` cannot fail the write. Only times may
ride along. A commit has no deadline, and a chmod that is applied minutes after its `ETIMEDOUT` could undo a later one.

**Inline extents.** The bytes go into the extent record, not the inode: a stat does not decode them, and truncate,
overwrite, release and archive need no new case beyond slicing a string. The cost is user data on the metadata disks,
which the tiering policy never releases, because it skips files under 64 KiB. Hence the cap for each shard and the large
disk reserve. A shard that has reached the cap behaves as before. Each reply tells the client the present limit, so
there is no refusal and no retry.

With it, tests that wrote a few bytes no longer reached the data nodes; two unit tests noticed, and the others would have
passed without testing anything. Unit tests now turn it off unless they test it, the simulator draws the limit, and the
audit and the membership tests keep their files above it.

**Lazy prefetch.** READDIRPLUS made the shard read 100 inodes and grant 200 leases for each directory, and the kernel
create 100 inodes, although `find` reads none of it and a stat sends its LOOKUP anyway. A listing now has only names and
subdirectories, and the second lookup in a page fetches that page's attributes. Subdirectories on other shards are
fetched at once and in parallel, which also opens their sessions. What remains at 300 files is mostly that: each run of
Firn has a new cluster, and pays about 25 ms for TLS handshakes and sessions, while the peer's mounts are warm.

## Rejected

- **Answering chown, chmod and utimens before they are durable,** and committing them at close. That leaves 2 commits for
  root as well, but an acknowledged chmod could be lost or unseen. Keeping it coherent needs an exclusive lease, and it
  would still not be durable.
- **Skipping a chown that changes nothing.** It must set the ctime.
- **Setting the times first and letting the commit keep them.** It hides the chunk write behind chown and chmod, but a
  crash could leave the final mtime on the old content, which rsync takes for a finished copy.
- **Pre-written chunk segments.** On a loaded machine they took a synced 8 KiB append from 2.8 to 2.2 ms, and they double
  the bytes written. Inline data removes that sync altogether.
- **Opening without a round trip.** The shard must know of the handle before an unlink or a release, and a lookup that
  carried the layout would slow every stat.
- **Prefetching the next sibling directory.** A page's attributes take about 20 of `du`'s 122 us a file, so that is its
  largest possible gain. Not built.
