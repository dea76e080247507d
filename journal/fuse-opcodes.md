# A reply to every opcode, and stable directory offsets

2027-01-08.

## `stat FILE` never returned

coreutils asks `statx` for the birth time, and since Linux 6.6 that sends `FUSE_STATX`. In conda-forge's libfuse 3.18.2 the
handler is a bare `ret` (`objdump -d`), so there was no reply, and a request that the daemon has read cannot be killed. No test
noticed, since Python's `os.stat` does not use `statx`.

| Option | Why not |
| --- | --- |
| Set `fuse_lowlevel_ops::statx` | That build never calls it |
| Answer this one opcode ourselves | Fixes this build only |
| **List the opcodes that the mount implements, and reply `ENOSYS` to all others before libfuse sees them** | Chosen |

The kernel then falls back to `GETATTR` and reports no birth time, which Firn does not store. The unit test sends opcodes 1 to 127
through a socket that stands in for `/dev/fuse`, so it checks whichever libfuse is linked.

## `seekdir` skipped entries

An offset was an index into a page that was fetched again by name, so removals shifted it. A listing is ordered by name, and 63
bits cannot hold a position between two names of 255 bytes. A hash of the next name fails when that name is the one removed.
So the stream keeps the names that it has returned, front-coded, and matches a refetched page against them. The memory
ends with the descriptor.
