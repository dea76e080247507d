# Writes whose append flag is unknown

## Problem

The kernel turns `RWF_APPEND` into a write at its own size, and the request has no flag. So each write at that size has two
readings: a plain write, which replaces what another mount has put there, and an append, which must not.

The first design (`page-cache.md`, "Appends") sampled the caller once a second and recorded in the inode where appends had
ended. It protected only data that the shard knew as an append, and still lost these without an error:

- another mount's plain write;
- a flagged append by io_uring, AIO or a caller outside the mount's PID namespace, against another such;
- an `O_APPEND` write, against a descriptor that was opened with `O_TRUNC` or `O_EXCL`.

`test_append_flag.py` has each case, with visible and with hidden callers. On that design, 56 of its 80 cases failed. Some of
those only expect an order or the absence of an error that the design did not promise.

## The rule

A write at the kernel's size is either identified, or its commit names its range, and the shard refuses the commit if that
range has data. This alone gives safety: it is checked in the log, and depends on no timer or soft state.

It would also fail `program >log` beside `echo >>log`, because a sole writer is not inspected. The options to avoid that:

| Option | Outcome |
| --- | --- |
| Inspect every write at the end | Every sequential write would read `/proc` |
| Commit the uninspected write beneath the other mount's bytes | Right for both readings against a plain write. Against an append, no result is |
| Move the other mount's append behind it | Changes the offset of data that `fsync` has confirmed |
| Inspect the process after a conflict | `/proc` shows no earlier system call, and a program's imports prove nothing |
| Keep the kernel's size at a value that no plain write uses | Would identify every caller. But reads, mappings and `lseek` use that size |
| The second writer waits until the first must have noticed it | 1 s for the check and 2 s for the buffer, at each such open |
| The second writer's open recalls the first (chosen) | One poll response, one commit and one request |

These were compared on paper; only the last was built. The first design had rejected a recall because an acknowledgement would
wait for a commit. That was a wrong guess: it need not be a lease. A handle has a write mode, and the recall is the query that
releases already send. The open waits, for 2 s at most, and after that the rule decides.

A mount that is not the sole writer inspects each write at its kernel's size, and asks once a second, in the background,
whether it is the sole writer again. That replaced the ends of appends in the inode, the exception for `O_TRUNC` and `O_EXCL`,
and a round trip that a sole writer waited for after each `open` and `fsync` and once a second. A reader on another mount no
longer causes an inspection, unless that mount has also written to the file since it last had it closed.

## Further cases

| Case | Change |
| --- | --- |
| A `stat` raises the kernel's size after an append has read it, so the request looks like a plain overwrite | The sizes since the last write count too, up to 1,024 of them. A file lock discards them, or a database that another mount has created would get errors |
| A recall arrives between two requests of one flagged call | The rest is stored after the first part and committed at once, or fails |
| Another mount truncates the file by its path, so an append would leave a gap | A truncation recalls too |
| `RWF_NOAPPEND` on an `O_APPEND` descriptor was appended | A request that is not at the kernel's size is inspected |
| The repeat after `ESTALE` failed too if a signal had put the thread into state D, because the raise waited for that thread to process its open | The write itself proves that |
| A 32-bit program has other system call numbers | Those of `pwritev2` and `io_submit` are known. No test covers them |
| Consecutive large `writev` calls counted as one append | The mount reads the length of the vector |

## Callers that cannot be identified

Two such callers that both open an empty file and then write send the same requests for `echo >file` as for two appends. No
result is right for both, so one gets `ESTALE`. A brief writer avoids that if the other's open waits for its close, so a hidden
caller's mount ignores a recall for 0.5 s after the open. The first version started that time after the open's truncation, and
two concurrent `echo >file` still failed within 20 rounds. It now starts before the open, and a shared writer's close is reported at once.

An unidentified append that meets no data is stored at the kernel's size, also in a hole or beyond a new end. Refusing the first
would fail ranks that write adjacent blocks. Refusing the second would fail every write of `program >log` after a log
rotation, or at least the first one.

A lock that overtook an unidentified append, and a linked io_uring request, could still replace data. `assumptions-third-review.md`
has both fixes.

## The position after O_APPEND

The kernel derives it from its own size, and a buffered append has no offset before its commit. An exact position beside another
writer would cost a commit and a restart of the call for each write, so it is exact only for a sole writer and at the checks.

## A close that a reader overtakes

The simulator found an open that waited the full 2 s without any fault. The sole writer had closed the file, but an open for reading
on the same client reached the shard before the poll with that close. The shard ignored the close as outdated, kept the write mode,
and recalled a client that no longer had one. An outdated close now still ends a write mode that is not newer than it.
