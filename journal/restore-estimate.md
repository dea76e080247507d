# Estimating a restore

## The problem

Before staging a dataset, a user could not tell minutes from days. Bytes divided by bandwidth is no answer: for the
second case below it gives 1.3 s with all 8 drives and 10 s with one, and the restore takes 8.4 s.

## The model

Objects are grouped by the volumes of their copies. A group costs a mount unless a drive holds its volume, the seeks to
and within its range, and its transfer. Groups go, largest first, to the drive that finishes them earliest. Drives that
are then free join the longest groups through the other copy, as the scheduler has them do. The limits and the mounted
volumes come from the archive nodes' status, so a node that is down lengthens the estimate.

Running the real scheduler in virtual time was not tried: it would put the coordinator and the movers into the command.

## Against real restores

8 drives, mounts of 2 s, full seeks of 1 s and 10 MiB/s, on a heavily loaded machine, one run each. The files were imported
without checksums, so their archives competed for the drives.

| Files | Volumes | Estimate | Restore |
| --- | --- | --- | --- |
| 1 of 20 MB | 1 | 5.2 s | 5.3 s |
| 100 of 1 MiB | 1 | 8.3 s | 8.4 s |
| 240 of 1 MiB | 24 | 12.3 s | 12.5 s |
| 480 of 1 MiB, 100 MB apart, 20 to 60 on a volume | 12 | 14.3 s | 17.8 s |
| 4,000 of 20 kB | 8 | 4.3 s | 4.4 s |
| 50,000 of 1 kB, at 400 MiB/s | 1 | 3.4 s | 9.3 s |

The fourth case was not examined; the model counts the seeks within a volume as one, of at most a full seek. In the last
the drive needs only 0.1 s, and the rest is the work for each file on movers and shards. That depends on the machines, so
the model has no term for it.
