# Blocked readers against bulk restores

## Problem

Each blocked reader preempted a sweep at once. With 16 readers of random released files and 8 drives, a volume lost its drive
as soon as it was mounted: a bulk restore reached 20 to 25% of the archive's limit. The goal was 70% beside those readers
and 90% alone, with a bound on a reader's wait.

The limit is (volumes × mount + bytes / bandwidth) / drives. It has no seeks and assumes an even split over the drives.

## Method

`DriveLoadTest` in `mover_test` runs the production code in virtual time: 8 drives, 20 volumes, a sweep as long as 12 mounts, and a
full seek as long as half a mount. Its `DISABLED_Tape` instances use a mount of 60 s. Each reader reads one random file after
another, either of the tree that is being restored or of other volumes. Each figure is one deterministic run; other
seeds of the chosen policy differed by 1.4 points. *T* is a mount plus 0.5 s, and *S* a full seek.

## Policies at a mount of 60 s

16 readers of the same tree:

| Policy | Share of the limit | Mounts | Seeks | Reader's wait: mean, longest |
| --- | --- | --- | --- | --- |
| No readers | 97% | 24 | 28 s | |
| Preempt at once (before) | 21% | 571 | 17,512 s | 96 s, 208 s |
| Preempt at once, and detours 4 *S* apart | 17% | 753 | 21,159 s | 96 s, 194 s |
| No preemption for 6 mounts' time after a start | 60% | 60 | 4,301 s | 102 s, 449 s |
| A share of 2 drives, each start counting for *T* + *S* | 59% | 66 | 6,513 s | 70 s, 339 s |
| The same, 2 *T* + *S* | 55% | 45 | 5,687 s | 74 s, 522 s |
| The same, 3 *T* + *S* | 70% | 41 | 4,189 s | 96 s, 639 s |
| Share of 2, 2 *T* + *S*, and detours 4 *S* apart | 74% | 44 | 2,605 s | 125 s, 512 s |
| The same with a share of 4 | 63% | 78 | 3,788 s | 104 s, 319 s |
| Share of 2, and detours 8 *S* apart | 76% | 43 | 2,247 s | 160 s, 492 s |
| **That with the ordering below (chosen)** | **76%** | 45 | | 189 s, 600 s |

Other loads:

| Load | Preempt at once | No preemption for 6 mounts | Share of 2, detours 4 *S* apart | Share of 4 | Chosen |
| --- | --- | --- | --- | --- | --- |
| One reader: share; its longest wait | 81%; 89 s | 89%; 350 s | 87%; 116 s | | |
| 16 readers of other volumes: share; mean wait | 6.5%; 90 s | 14% (at 2 s a mount) | 71%; 245 s | 50%; 148 s | 67%; 235 s |

- **A minimum time for each mount was the first idea, and it fails twice.** A single reader waits four times as long for nothing.
  And it does not stop readers of other volumes: their assignments end by themselves, and each freed drive goes to the next reader.
- **A share of the drives covers both.** An assignment for readers counts toward the share for as long as it may cost, its own
  mount and the preempted sweep's next one. That limits the rate of preemptions and the drives that readers hold with one rule.
  Beyond the share, readers compete as bulk restores do, so they still get idle drives and their user's fair share.
- **Mounts were only half of the loss.** With mounts under control, seeks took a quarter of all drive time: a reader of a mounted
  volume is served within a seek, and comes back at once. So a sweep collects readers between its detours. Alone that gains nothing.
- Preferring a volume that has both readers and bulk work did not change the share. It cut the longest wait from 24 and 28 s
  to 20 and 23 s at 2 s a mount, and stays.
- The price is the readers' wait, which doubles. `reader_drive_percent = 100` restores immediate preemption.

## The tail of a bulk restore

With equal sizes the restore alone already reached 97%. The main benchmark's log-normal sizes gave 68 to 87%: the largest of
2,000 files takes one drive up to 90% of the limit, and its volume often started last. Six such trees in the simulator,
at 2 s a mount:

| Change, added in this order | Share of the limit, six trees |
| --- | --- |
| Oldest request first (before) | 73, 69, 91, 91, 82, 63% |
| Longest sweep first, after collecting requests for an eighth of a mount | 73, 97, 95, 96, 81, 72% |
| A second drive at once for a volume that would end last | 87, 93, 84, 87, 91, 85% |
| Only if it would end 2 *T* after the others (chosen) | 87, 97, 95, 96, 92, 85% |
| The chosen one without the collection | 73, 73, 94, 96, 82, 72% |

Without the margin, half of the last round's volumes look critical, and the extra mounts cost more than they gain.

Beside 16 readers these trees reached 49 to 70%, because the oldest sweep was preempted first, and that was now the one in the middle of
a huge file, which starts again. Counting a sweep as younger by its largest file gave 67 to 70%, and detours 8 *S* apart
67 to 76%. Longer turns for readers (3 and 4 *T*) added under one point on average.

## Crossed volumes

An unrelated change of timing made an existing test mount 25 volumes for 17. Two concurrent archive jobs had each taken one
of two open volumes on each node, in opposite orders, so that no two volumes had the same objects any more. A job's second writer now
asks for a volume of the first one's size. Volumes that a crash has left unequal stay so until a job starts on a new volume.

## Real processes

`campaign --files 2000 --bytes 512MiB --directories 100 --mount-count 2 --rate 100 --duration 5s --protected-levels 0
--archive-bandwidth 2MiB --cluster-option=--archive-volume-size=32MiB`, seeds 1 to 3, at a load average of 60 to 140 on 32 cores:

| | Before | Readers' share only | Chosen |
| --- | --- | --- | --- |
| Alone | 87, 82, 88% | 87, 74, 68% | 95, 96, 94% |
| Beside 16 readers | 25, 20, 20% | 73, 66, 60% | 70, 75, 68% |
| Their slowest read | 12, 23, 33 s | 22, 22, 27 s | 18, 18, 21 s |

The first two figures for a restore alone come from the same ordering; they presumably differ by where the largest file's volume fell in it.
