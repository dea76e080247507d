# The independent check of 0.4.0

A model that wrote none of the code listed the promises of the requirements, the command interface and `docs/`. It recorded clients'
calls through real mounts while nodes failed, and checked the record with a checker outside this repository. The checks of shared names and
files come from an earlier model's tool. Neither shares code with [the audit](audit.md).

It found no lost data and no wrong answer from a system call. It found two stalls and one wrong message, which are fixed.

## Promises checked

The identifiers are those of [the guarantees](../docs/guarantees.md).

| Promise | Check |
| --- | --- |
| N1, N2 | Calls on shared names and attributes have a linearization. Each worker of the main job owns its names, sends each call to a random mount, and must see exactly its own history. Directory moves lose nothing |
| D1, D2, D3 | No read is stale, torn or invented. Appends are stored once and in order. Locks exclude, and each holder sees the previous one's write |
| A1, A2, A3 | No call takes over 30 s in an outage or 10 s under one fault. One fault causes no error. `EAGAIN` is not applied, and `ETIMEDOUT` at most once |
| A4, G1, Q1 | No process crashes, and redundancy returns. `fsck --verify-content` passes, no handle or deleted file remains, and the usage, `firn du` and `firn find` equal a walk |
| H1 | A release is refused without an archive node, unless it is allowed |
| H2, H3, H4 | Files that are renamed, replaced or unlinked during their restores have the right content, or stay absent. No restore fails. The counter of completed restores equals the change log's records |
| Upgrades, five voters, two data nodes, maintenance, divergence | No error, and no call over 5 s |
| Takeover | No call over 2 s. A working directory, a mapping, a lock, a deleted file and a directory stream last for the whole run |
| Change log | Each acknowledged create, rename and unlink of the main job has one record, in order and with its path at that time, and the next `read` prints it |
| Staging | The files of a ready request are resident, and their release is refused |
| Back ends | All of the above, and the spool empties |

Reads that may wait for a restore, and waits for locks, have a limit of 90 s. Reads of files that are never archived have the limit of other calls.

Not checked: undelete (H7), backups (H6, H8), security (S1), resource levels (G2, G3), limits of quotas, classes, killed mounts, full disks and power
cuts. H5 shows only as missing data. The maintenance run has no full tier, so it cannot show that a window prevents releases.

## Method

Each scenario has its own cluster with 4 shards and 3 mounts, and about a minute of load from 37 processes. Six run the main job on 1,200
files that two others restore and release in a loop. Six of the directories in use are split, two of them under load. At the end
all servers are killed and started, and the files are read again. The rate is only about 1,000 calls a second, so this is no test of overload.

The machine had 32 cores and other work. So each slow call is reported with the load average, the time that the servers' threads waited for a CPU,
and the delays of a sleep and of an `fdatasync` outside Firn.

After each run the checker plants 27 faults in the record, one at a time, such as a lost name, a restore over a rename target, a duplicate
change record, a lost lock and a call that is 0.1 s too slow. It must refuse each.

## Results

Two runs of all scenarios after the fixes, with different seeds, the second at f9f975f5: 1,733,348 calls and no violation. The only errors outside
outages and faults of the caller's mount were those of races that POSIX or [the table](../docs/users/errors.md) allows, such as `ESTALE` for a released file that is replaced
during its read. The table has the slowest call of each run that may not wait for a restore or lock, with the load average at that time.

| Faults | Limit | First run | Second run |
| --- | --- | --- | --- |
| One server or mover is killed, paused, cut off, wiped or rolled back | 10 s | 1.6 s (195) | 1.4 s (111) |
| A leader is cut off from one peer, loses packets or has a slow disk; a data disk is slow or corrupt | 10 s | 1.1 s (383) | 1.9 s (107) |
| All servers or two of three voters are down for up to 13 s; a mount is paused or cut off | 30 s | 15.9 s (387) | 16.7 s (106) |
| Three voters become five; pairs are killed, paused, cut off, wiped or rolled back | 5 s | 2.1 s (342) | 1.7 s (128) |
| Pairs of five data nodes are killed, paused or cut off | 5 s | 1.0 s (162) | 1.1 s (113) |
| From level 1 to the next release, partly back, and two rises of the level | 5 s | 1.7 s (435) | 1.3 s (119) |
| Takeovers between two releases | 2 s | 1.0 s (138) | 0.9 s (835) |
| A window for two nodes, their replacement after it, and releases without an archive node | 5 s | 1.1 s (277) | 1.5 s (123) |
| A file's records are deleted from one replica's store | 5 s | 2.8 s (148) | 2.4 s (420) |
| Takeovers while two of five voters are down, with the policy archiving and releasing | 10 s | 1.3 s (387) | 1.5 s (102) |
| The example archive command, with outages and faults of nodes | 10 s | 1.0 s (305) | 2.0 s (142) |
| The same on MinIO | 10 s | 1.4 s (400) | 1.3 s (138) |

A run has time for about seven of the ten pairs of voters, and six of the ten pairs of data nodes.

## Findings

| Observation | Cause |
| --- | --- |
| With two data nodes silent, a write or close took 8 s in four of four runs. I first took it for starvation, but it always began 5 s after the fault | [Late substitutes](bugs/unreachable-counts-as-progress.md) gave 3 s, and [a cycle of waits](bugs/commit-waits-for-blocked-reader.md) 5 s. Fixed. The two runs with the most such calls then had none over 2.1 s |
| `finalize` raised the level from 1 to 8, and said that it stays at 8 | [Fixed](bugs/finalize-denies-raised-level.md) |
| Renames of 5.0 to 6.8 s at load averages of 156 to 433, in the first runs of five voters and two data nodes | Probably starvation: the harness had put all servers and workers into one scheduling group, and a mount's renames between directories queue. With a session for each server, as `firn cluster up` gives, it did not recur |
| Four servers of two clusters ended in the same second | Not Firn: a benchmark's script sent SIGTERM to process ids that had been reused |
| Once, two replaced files were still open and charged 28 s later, although no process had them | Probably the handle that a repeated lookup holds for up to 30 s (`LookupHandler::CloseAfterRetry`). That is within G1. The check now waits its 60 s. Not seen again |
| `ETIMEDOUT` from a `write` and an `fsync` after an outage had ended | The documented repeat of a failed write's error. The checker lacked that rule |
| One planted fault was accepted | It had reversed change records of which no two belonged to one file. It now selects records that do |
