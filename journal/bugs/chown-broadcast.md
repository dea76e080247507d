# Each `chown` notified every client

**How it showed.** Beside 3,000 idle clients a `chown` took 113 ms, and a `chmod` 1.1 ms. The kernel keeps an inode's owner without a timeout, so leases
do not tell who must hear of a change, and the shard ended every session's poll.

**Fix.** The shard keeps two Bloom filters of 2 KiB for each session: the inodes that the mount has last reported, and those returned since. A client without a
kernel says so, and gets no report.

| Option | Verdict |
| --- | --- |
| An exact set for each session | A kernel can hold millions of inodes, and each `FORGET` would need a message |
| A filter that only grows | A mount runs for months, so every filter would fill |
| The mount sends its filter when it attaches | A response of the previous leader can still be on its way to the kernel. The same holds for any report, so one covers only the reads that are older than the longest lease plus 30 s, and a new leader notifies everyone until it has such a report |

**Cost.** One pass over the kernel's inodes every 100 s, and 2 KiB in one poll of each session that was used or whose filter has changed. A mount with over about
20,000 inodes of a shard still gets most reports.

**Test.** `owner_report_test.cc`.

## Idle polls stay

3,000 idle mounts poll each shard 600 times a second. Polls of over 5 s would need longer waits after a cold start (7 s) and for the handles after a silent
failover. Closing unused sessions gains little, because a kernel keeps the inodes of the directories that it has visited. One poll for each node instead of each
shard is the next step; see `../polls.md`.
