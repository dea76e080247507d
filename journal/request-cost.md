# The CPU time of a request

2027-01-10. Follows `mount-loop.md`: one operation of the main job took 255 us of a mount's loop, of which about 130 us were Firn's code, the allocator, the clock and TLS.
The aim was 40 us of user time. **It is missed.**

## Method

The machine had a load average of 5 to 260, and no performance counters. Two measurements did not depend on that:

- **Variants side by side.** One cluster, four mounts with different binaries, one `campaign` at 6,000/s over all four, and `perf` on each loop. Equal binaries differ by 1 to 2%
  up to a load average of about 150. Nothing polls, so the loop sleeps between requests and its caches are cold: 215 us of user time, where a saturated loop takes 130.
- **Callgrind on the simulator,** collecting only in the mounts' callbacks: four mounts, 200 directories, the main job's mix, 6,000 operations in one virtual second, caches of 32 and 512 KiB.
  It has libfuse and jemalloc, but no TLS, no sockets and no `GETXATTR`. About a tenth is the simulator's own code.

Valgrind cannot run a real mount: 3.19 fails an assertion in `readlink`, and 3.27 in `close_range`.

## What an operation costs

| Simulator, for each operation | Before | After |
| --- | --- | --- |
| Instructions | 114,900 | 88,600 |
| Misses of the first-level instruction cache | 5,560 | 4,920 |
| Misses of the second level: instructions; data | 1,270; 970 | 980; 690 |
| Moves of `pb::Attributes` | 56 | 23 |

**The loop waits for its own code.** It misses the instruction cache every 18 to 20 instructions, because a request runs through several hundred short functions once each. Weighted by misses, no function has 2%.
The metadata nodes look the same: 137,000 instructions and 5,800 such misses.

## Each change

| Change | User time of the loop, us, side by side | Kept |
| --- | --- | --- |
| One clock reading for each callback and each input. The leases' checks had read it over 100 times | The vDSO: 7.4 to under 2.3, of 170 | Yes |
| A thread reuses its coroutine frames; a task's result is moved twice instead of three times; an RPC's response is parsed into its result; `Status` has its message out of line | With the clock: 170 to 155. jemalloc: 14.6 to 8.7 | Yes |
| A lookup runs through 5 coroutines of the client instead of 14; the search for a name allocates nothing; a directory's nodes are found by a hash instead of two searches of a B-tree | 155 to 147. These three were not measured apart | Yes |
| jemalloc trims its thread cache every 2 or 4 MiB instead of every 64 KiB | jemalloc: 22 to 17 of 248 before the reuse of frames, and 4.9 to 4.5 of 88 after it | No: idle workers then keep so much that the test of the mount's heap fails |
| Profile-guided and link-time optimization of the mount's 214 source files, trained by `campaign` on another seed | 216 and 211 to 190 and 186, at a load average of 600. Firn's own code: 140 to 119 | Not yet: see below |
| Huge pages for the heap | 217 to 211, for 18 MiB more | No |
| Huge pages for the code, by a preloaded library | 106 to 103, at a load average of 250 | No |

The rows are from different runs, one each, and in most the machine could not reach the offered rate. So only the ratios within a row count.

Wrong guesses:

- **I expected the layers of coroutines to be a third of the time.** Removing nine of them and most moves saved 23% of the instructions, but 13% of the time: the code that is left misses the caches as before.
- I expected the translation of addresses to matter in a VM. Huge pages show that it does not.

## Why an old clock reading is safe

A pause of the process could always follow a reading, so a reading that lasts a few microseconds longer adds no new case, if two rules hold.
A lease must have been valid after the request that uses it arrived, so each input discards the reading. And code that reads the clock twice to notice a stall must see that stall, so each
write to the kernel and each read of `/proc` discards it too. The simulator's clock has always stood still during a callback. The servers keep reading the clock: it is under 2% of their user time, and they time blocking calls.

## The profile-guided build

It is the largest gain that is left, and takes two further builds and a local cluster. Servers end with `_exit`, so the counters must be a mapping of their file: `-fprofile-generate`,
`-mllvm -runtime-counter-relocation` and `%c` in `LLVM_PROFILE_FILE`. `llvm-profdata` then rejects every file as truncated, because that mode writes no value profiles. For the row above I cleared
their counts in the raw files; `-mllvm -disable-vp` should do the same. No script has run the whole sequence, so there is none in the repository, and no published figure uses it.

## Not built

| Option | Why not |
| --- | --- |
| One record for each node, instead of six hash maps | By the profile, their first accesses are about 3 us. Each map belongs to another protocol with the kernel |
| Plain structs instead of `pb::Attributes` above the client | The remaining moves and copies are about 5% |
| An own record layer for TLS | OpenSSL takes 24 us of the sleeping loop and 56 us of the servers, and by its symbols about half of that is not encryption. It shrinks once records carry several messages, and is not worth own cryptographic code |
| Fewer RPCs | `FollowHistory` is about 800 a second at any rate, so its share falls with the rate. `GetInode` is mostly, by inference, for files that a rename has left on another shard. The lookups before a mutation stay; see `contended-directories.md` |

The loop's hash maps of inodes stop it for over 4 ms when they double.
