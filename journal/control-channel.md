# The control channel: jobs behind ioctls on open directories

2027-01-07. `firn hsm`, `firn rm` and `firn status` must work for an ordinary user without a key, with that user's
permissions, on 200,000 files in seconds, and without opening a file, since an open file cannot be released.

## The channel

| Option | Why not |
| --- | --- |
| A Unix socket of the mount's process | The process would have to resolve the caller's paths, in the caller's mount namespace and with the caller's permissions. A container sees the mount but not the socket |
| Extended attributes as commands | One FUSE request for each file, and setxattr holds the inode's kernel lock, which an unlink needs |
| A special file in the mount | It takes a name from the namespace, and has no directory to start from |
| An ioctl on an open directory | Chosen: the kernel resolves the directory and names the caller, and holds no lock during the call |

An ioctl carries at most 16,383 bytes each way. Output is therefore a byte stream of events that is cut anywhere, so
neither a deep path nor an fsck report has a size limit.

## Where the walk runs

A walk in the command would cost a lookup, an open, an ioctl and a release for each directory, and threads to overlap
them. The walk runs in the mount's process instead, as coroutines: 64 at a time, on pages of 128 entries, which is also
one log entry. A directory that finds no free slot walks its child itself, so the limit cannot deadlock.

The job belongs to the open directory on which it was started. The kernel's release of that directory cancels it, so a
killed command leaves nothing behind and no timeout has to guess whether a stopped one is dead. A job whose output is not
read stops at 256 KiB. Each ioctl returns within 200 ms and takes effect only after its last suspension, so an interrupted
one can be repeated.

Working by FID skips two checks that a walk by names gets from the kernel, so the walk makes them itself:

- It looks a subdirectory up again just before it enters. Otherwise `firn rm -r` would empty a directory that someone had
  moved out of the tree after its parent was listed.
- It checks search permission on each directory. A listing needs only read permission.

`--wait` watches the oldest 8,192 actions and queues the rest, to bound the polls' load on the shards. The first version
read each inode afterwards, because the protocol allowed "OK" for a forgotten outcome. The coordinator keeps failures
in the inode, so those reads were removed.

The progress bar of a walk needs a total. On a terminal, a second walk that only counts runs ahead of the real one.

## Measured

Single runs on a 32-core machine whose load average from other work was 45 to 165, so they are lower bounds.

| Command | Files | Time |
| --- | --- | --- |
| `rm -r --dry-run`, 100 files a directory | 100,000 | 0.34 s |
| `hsm state -r --json` | 144,437 | 1.1 s |
| `hsm state --files-from`, shuffled over 1,000 directories | 100,000 | 4.2 s |
| `hsm release -r` | 144,437 | 4.9 s |
| `hsm archive -r --wait`, 100 bytes a file | 144,437 | 14.6 s |
| `hsm restore -r --wait`, 100 bytes a file | 74,115 | 7.5 s |
| `rm -r`, released files, 100 a directory | 74,115 | 5.1 s |
| `rm -r`, empty files, 100 a directory | 100,000 | 2.0 s |
| `rm -r`, empty files in one directory | 32,000 | 2.4 s |
| `rm -r`, empty files, 5 a directory | 40,000 | 6.5 s |

The goal of 60,000 removals a second is not shown. The walk is not the limit: in the single directory the mount used 4 us
of CPU for each file, and each metadata replica 42 us, on the shard's one thread. With small directories the cost is the
transaction of each rmdir. Cancelling a walk 2,000 levels deep took 170 KB of stack, hence the limit of 8,192 levels.

## Wrong guesses

- `statfs` looked like the way to recognize a FUSE mount, but on ours it asks the data nodes. The command reads the mount
  table instead.
- CLI11 does not pass arguments through unchanged: it expands `[a,b]` to two values, so `firn rm '[a,b]'` would have removed
  `a` and `b`. Arguments that it would interpret now carry a marker through the parser.
- A path list with trailing spaces made `firn rm` do nothing and succeed, since a missing path is no error. A line that
  exists only without its spaces is now refused.
