# Archive back ends: a spool, a site's command and S3

**Problem.** The only archive was the simulated library, so no site could use Firn. `VolumeDevice` cannot be implemented directly on
tape software or on S3: a writer sends blocks out of order, syncs and reads back after each batch, and truncates.

## Options

| Question | Options | Choice, and why |
| --- | --- | --- |
| Unit of storage | One object for each file, or whole volumes | Volumes. 1.5 billion objects would cost as many PUTs for each copy, and tape needs aggregates anyway. The price is that one small file recalls a whole volume |
| Tape | SCSI, a POSIX directory, a site's command | The command. `fsync` on LTFS does not mean "on tape", and with SCSI Firn would own changers and labels |
| Where the spool lives | A new store, or the library's files | The library with its delays set to 0. The spool and the recall cache are the same files as before, so drives, repair and the volume format are unchanged, and a node moves to a back end just by uploading them |
| Who starts a recall | (a) `AcquireDrive`, with the scheduler skipping such volumes. (b) The shard | (b), with (a) only for repairs. A shard reports only its 32 oldest demands for each user, so under (a) 32 slow recalls would hide every later restore from the scheduler. The shard instead reports only online volumes, and the scheduler is unchanged. It also gives back the fast-tier space of restores that wait for a recall |
| Which copy | Both at once, or one | One, by `recall_latency` and then a hash, so that all shards agree. The second starts when the first fails or is overdue |
| Proof of identity | An object's content, or its name | The name. `get` may wait for a tape, and `stat` does not |
| What a release relies on | (a) The catalog alone. (b) A `stat` for each volume | (b) if it answers within 0.5 s, and otherwise an answer or listing of the last 2 minutes. With (a), a release just after the loss of both objects would lose the file. The price is that releases of stored files stop during an outage, as they do when a node is down |
| Headers for a restore of the metadata | Recall the index on demand, or keep them in the catalog | In the catalog, which grows by the size of a header for each copy. The index is then just pages of catalog records |
| Volumes over 5 GB on S3 | Several objects, or multipart | Multipart, inside the S3 back end. Several objects would have forced the command back end to copy each piece to a file. A crash can leave parts, which needs a lifecycle rule |
| Checksum of a PUT | CRC32C, or `Content-MD5` | MD5: it is the same for whole objects and parts, and of the servers tried beforehand only moto ignores it, whereas SeaweedFS also ignores CRC32C. It costs one more pass over the file |
| Whether an S3 object needs a restore | Its headers, or reading a byte | A byte. Tape gateways are documented to send `ongoing-request="false"` before any restore |
| A start during an outage | Always refuse, or never | Refuse only if the settings' fingerprint, which includes the script's content, is new. A wrong script then fails at once, and an outage does not keep a node down |
| `verify_by_download` | | On by default. Off saves one download of each volume, and in an archival class a recall, but trusts the server |

## What distrust costs

A wrong answer must repeat between two checks of the identity before it counts. For bytes that was not enough: a `get` that always
returns zeros of the right size repeats too, so the identity object must also download correctly. An upload therefore takes 13
calls for the volume and its index, and a removal 11.

The verification downloads into the spool, since a site's `get` cannot write to a pipe. A full spool could then never empty, so writers
must leave space for the largest spooled volume, and one file can use only half of the disk.

## Measured

On a loaded machine with 32 cores, for one file that is archived, stored, released and restored through one archive node:

| Back end | Peak memory at 128 MiB | At 1 GiB | The node's CPU time at 1 GiB |
| --- | --- | --- | --- |
| The example script | 85 MiB | 97 MiB | 10.4 s |
| MinIO | 83 MiB | 81 MiB | 12.5 s |

Linking libcurl raised the CPU time of `firn --version` from 22 to 29 ms.

### Against rclone

`bench/time_s3.py`, with one archive node, rclone at 16 transfers, and everything on one disk. The load average was 100 to 900 on 32 cores, so only the
CPU times and large ratios mean much. The goals were 0.8 times rclone's rate for large files, and twice for small ones.

| Files | Archive: Firn, rclone | Restore: Firn, rclone | The node's peak memory |
| --- | --- | --- | --- |
| 8 of 64 MiB, three runs, MiB/s | 47, 211; 70, 136; 114, 250 | 162, 361; 149, 331; 175, 487 | 269 to 308 MiB |
| 1 of 128 MiB, one data node | 30, 69 | 88, 166 | 90 MiB |
| 1 of 1 GiB, one data node | 65, 74 | 130, 156 | 93 MiB |
| 30,000 of 4 KiB (rclone: 3,000), files/s | 7,828, 270 | 12,594, 928 | 142 MiB |
| 100,000 of 4 KiB | 10,500 | 12,900 | |

**Large files miss the goal.** The archive node's profile was flat: 19% in the kernel's clearing of new pages, 11% in MD5, and 6% in TLS. The difference is
work that rclone does not do. An archive syncs the spool, reads it back from the medium, and downloads the object again. A restore syncs the recalled volume, and
then three replicas. These steps also follow one another for each volume, so a job of few volumes overlaps none of them.

| Change | Effect |
| --- | --- |
| S3 hashes the verifying download without a file, and the index is written during the upload | The node's CPU time for 512 MiB fell from 4.8, 4.4 and 4.3 s to 4.3, 3.8 and 3.6 s, in alternating runs. The second change moves work and saves none, so this is the first one's. The durations, 5.6 to 6.6 s before and 4.5 to 11.0 s after, show nothing |

### Overlapping the steps

The guess was that the order of a volume's steps explains the gap. Six changes followed from it. The load average was 50 to 640, and rclone's own
rate varied by a factor of 5, so no change could be timed by itself. The second column is what each removes by construction.

| Change | What it removes |
| --- | --- |
| A volume of over 64 MiB goes in parts on 8 connections | The client's MD5 and then the server's ran on one core each. The price is 10 requests for one, and parts that a crash leaves |
| The digest is computed during the upload | One pass before the first byte |
| The kernel starts to write each 8 MiB of a spooled or recalled file at once | The disk was idle until the sync |
| The read-back of a large copy keeps three reads in flight | The disk and the hash took turns |
| A released volume with nothing to cut off is closed at once | Up to 1 s of waiting for the reclamation |
| The scheduler assumes no mount time if all nodes have back ends | It gave an archive a further drive only beyond 1,000 MiB for each, to pay for a mount of 2 s that does not exist. The bound is now 200 MiB |

Four files of 160 MiB, in alternating runs, in seconds:

| Build | Archive | Restore | Restore of volumes that are still cached |
| --- | --- | --- | --- |
| Before | 4.9, 5.6, 6.0, 9.3 | 2.8, 3.6, 3.9, 5.0 | 2.5, 3.2, 3.2, 3.5 |
| The first four changes | 4.2, 5.7, 5.8 | 3.0, 3.5, 3.8 | 4.2, 3.1, 4.3 |
| All six, beside a test run | 5.5, 7.6 | 4.4, 6.1 | 5.7, 4.8 |

The differences are within the noise. **For restores the guess was wrong:** one that needs no recall takes about as long, so serving a volume while it
downloads would gain at most a quarter, and was not built. The time goes to the mover and the three synced replicas, where rclone writes one file without a sync.
Uploading parts of an open volume was not built either: it would keep a multipart upload open for `seal_delay`.

## What the simulator found

With `--backend`, seed 99 never rebuilt a copy. The repair started a recall and looked again after 5 s, but a `cache_duration` of 0 evicted the volume
after 3 s, each time. A volume that background work has recalled now stays for 30 s, or until its first use.

Two planted bugs show that its checks are live. Without the comparison of an upload, seed 41 erases the only copy on a node. With an absent identity
object accepted, seed 17 fails the restore of an intact copy.

## Rejected along the way

- `posix_spawn` for the site's program: it cannot set the parent-death signal, so `firn cluster down` left recalls running.
- Checking the identity once after a removal: on a bare mount point the removal succeeds, and the mount can return before the check. The node now also asks for the object's size.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/archive.md) has the contract. These are the details behind it.

### The spool

A node writes volumes to its own disk, the *spool*, and a copy counts for a release as soon as it is there. **So the spool is durable
storage, not a cache.** A volume is `open` until it is full or `seal_delay` has passed, and is then `closed`. The node uploads it,
downloads and compares it, and does the same with an index of its copies. Only then is the volume `stored`, and its local file removed.

A restore from a stored volume first *recalls* the whole volume to the node's disk. A recall holds no drive and no mover, so it
can take days without delaying a restore from another volume. Firn recalls the copy on the node with the lower `recall_latency`,
and the other copy too if that recall fails or exceeds this time. Drives have no simulated delays, and only limit the number of transfers.

| `archive` in `firn status --json` | Meaning |
| --- | --- |
| `spooled_bytes` | Of the volumes that are not stored yet. 0 once the back ends have everything |
| `cached_bytes` | Of the recalled volumes on the nodes' disks |
| `site_object_count` | The objects of an earlier archive that files still need |
| `pending_recalls`, `recalls_completed`, `uploads_completed` | Counts of volumes |
| `has_storage_error` | A back end fails. That node's entry in `nodes` has the message as `storage_error` |
| `total_bytes`, `available_bytes` | The spools' disks, and the largest copies that they could take. Firn does not know a back end's capacity |

Size the disk for the archives of your longest outage, plus the volumes that are being recalled. Half of it is the limit for one
file, because a command's verification needs a second copy. While the spool is full, archives wait. Concurrent recalls leave a quarter of
the disk to the spool. If a new recall finds no space, it cancels the youngest download that has exceeded `recall_latency` without
writing a byte. That one starts again later, and is then safe for twice as long.

### Faults

A back end holds an object `owner-CLUSTER_ID-NODE_ID`. An absent, short or altered volume counts as lost only if the back end
gives that answer twice and still shows this object. So a wrong script, bucket or mount point never makes a copy lost.

| Event | Effect |
| --- | --- |
| A start with new settings, an edited script or new credentials | The node tests the back end with one small object. If that fails, or if the store lacks the node's volumes or belongs to another node, the node exits with the reason |
| The store is emptied, with its identity object | The node treats it as an outage, because a bare mount point looks the same. If the loss is real, stop the node, remove its `catalog` directory and start it. It then rebuilds its copies from the other node |
| An outage, also at a start with settings that have worked | Archives go on into the spool. Restores use the other node or wait. Releases of files in stored volumes fail with `EAGAIN` |
| A volume is lost | The node notices within 15 s, or 10 times the duration of a listing, and rebuilds its copies from the other node. A release and `firn node safe-to-stop` ask the back end themselves. A release waits 6 s for the answer and then fails with `EAGAIN`; a repeat that is running when the answer arrives succeeds |
| A volume cannot be read, as on a damaged cartridge | Once 3 downloads in a row have failed, over at least 30 s, while the identity object downloads correctly, its copies are *unreadable*. They count for no release, and are rebuilt from the other node. Until then the node keeps trying its own |
| Two listings in a row omit a volume that exists | The node reports a `storage_error`. Without its catalog it still finds the volume, through its ledger |
| An index is lost | The node uploads it again after the next listing, without a recall |
| The node's disk is rolled back | The index overrules the spool. An object without an index that is longer than its file is recalled, not overwritten |
| A volume is truncated or altered | Found by a recall, at the latest after `scrub_interval`, and a truncation also by a release. Its intact copies stay readable |
| A recalled volume is damaged on the node's disk | The node recalls it again. Only what is wrong in that download too counts as bad |
| The node's catalog or whole disk is lost | The node reads the indexes, and recalls only a volume without one. Copies that were only in its spool are rebuilt from the other node. Without a catalog, it accepts an empty store as a new one, so check its mount point or bucket first. It also recovers volumes that appear later |
| All metadata is lost | `firn backup restore` takes the copies' headers from the catalogs, and recalls nothing. It fails while a node has an index or volume left to read, and names that volume |

Firn removes an object only when its volume has no copy left, and after a repack only once the new volume is stored.
Put no expiry rule on the store. Give two nodes the same `domain` if their back ends can fail together.

### Speed

`bench/time_s3.py` compares one archive node with `rclone` on the same MinIO server. On a quiet machine with 32 cores and one disk, Firn
archived and restored eight files of 192 MiB at 245 and 248 MiB/s in one run, a fifth of rclone's rate. On an overloaded one it moved 30,000 files of 4 KiB over 10 times as fast as rclone.
It also writes and reads back the spool, downloads each upload, and syncs three replicas of a restored file. The node's memory depends on its
drives and connections, not on a volume's size: 113 MiB for one volume of 512 MiB, and 327 MiB for those eight files.
