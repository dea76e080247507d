# Earlier figures

Former pages of the manual, as of commits `872ef2c` and `86f512ab`. They name the commits that they measured, and their targets and method are
those of that time. `docs/performance.md` has the current figures.

## The main job

Stat, create, rename and unlink through 4 mounts while a bulk restore runs in the same directories;
benchmarks gives the method. Firn holds 15,000 operations/s during the restore. That is 3.75 times
durable MooseFS and 0.75 times default MooseFS, neither of which restores anything. The targets for rate and p99 are missed.

**This page's series is of commit `f88b9c1`.** A later one, of `aefb571`, held only 12,000/s (14,000, 12,000 and none), or 0.71 times
default MooseFS. The baseline did worse in it too. Its runs are in `journal/main-job-runs.md`.

| Work | Target | Measured, median of 3 runs | Result |
| --- | --- | --- | --- |
| Rate held with the restore running | 2× default MooseFS | 15,000/s against 20,000/s: 0.75× | **Missed** |
| | 10× durable MooseFS | 15,000/s against 4,000/s: 3.75× | **Missed** |
| p99 at 80% of that rate, with a restore against without | within 1.2× | 5.83 against 4.31 ms: 1.35× | **Missed** |
| That load and the restore while a metadata leader is killed | no error, slowest call under 2 s | no error, 1.41 s (worst run 1.46 s) | Met |

No run had a wrong answer or a failed call.

### Held rates

Each run offers a rising ladder of fixed rates, for 5 s each. For every system, the **held** rate is the highest one whose
p99 over all operations is under 10 ms with no arrival dropped, even if a lower step missed.

| Operations/s | Run 1 | Run 2 | Run 3 | Median | Dataset |
| --- | --- | --- | --- | --- | --- |
| Firn, restore running | 14,000 | 15,000 | 16,000 | 15,000 | 20,000 files, 4 GiB |
| Firn, no restore | 16,000 | 16,000 | 20,000 | 16,000 | 20,000 files, 4 GiB |
| Firn at tag `baseline`, restore running | 10,000 | 9,000 | 6,000 | 9,000 | 20,000 files, 4 GiB |
| MooseFS, default | 20,000 | 19,000 | 20,000 | 20,000 | 20,000 files, 64 MiB |
| MooseFS, durable | 4,000 | 4,000 | 4,000 | 4,000 | 2,000 files, 64 MiB, 200 directories |
| CephFS, default | 300 | none | none | none | 2,000 files, 64 MiB, 200 directories |

- Firn runs with its defaults: changes are synced on a majority, caches are coherent, and TLS is on. Default MooseFS
  neither syncs nor replicates its metadata. Durable MooseFS syncs its one copy (`CHANGELOG_SAVE_MODE=2`,
  `HDD_FSYNC_BEFORE_CLOSE=1`). Default CephFS replies before it syncs.
- The peers have smaller datasets, to shorten their setup. The load reads and writes no file data.
- Firn holds 1.7 times the rate of the baseline. The host's other tenants disturbed the baseline's run 3.
- The first 5 s after the restore is queued miss the limit even at 4,000/s: the p99 was 11.3, 14.4 and 11.2 ms.
- Default MooseFS missed at 18,000/s in every run, and held the next step.

### Latency

Run 2, the median run, at its held rate of 15,000/s with the restore running:

| ms | p50 | p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| stat | 0.40 | 4.82 | 14.1 | 35.7 |
| create | 1.88 | 9.59 | 24.4 | 37.2 |
| rename | 2.30 | 18.1 | 72.2 | 102 |
| unlink | 1.82 | 9.33 | 25.8 | 41.1 |
| all | 0.81 | 8.36 | 26.3 | 102 |

| p99 of each run, ms | With a restore | Without | Ratio of medians |
| --- | --- | --- | --- |
| 10,000/s | 5.58, 7.11, 6.15 | 4.09, 3.90, 4.49 | 1.50 |
| 12,000/s, 80% of the held rate | 5.60, 5.83, 5.86 | 4.31, 4.77, 3.80 | 1.35 |
| 13,000/s | 6.60, 5.98, 8.78 | 5.47, 6.28, 4.35 | 1.21 |

### Killing a leader

One of the three metadata processes gets `SIGKILL` 4 s into 10 s of load at 12,000 operations/s, at commit `d156054`.
A restore of 4,000 files and 768 MiB runs throughout, at the archive bandwidth of the standard size.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Failed calls and failed restores | 0 | 0 | 0 |
| Slowest call, s | 1.26 | 1.41 | 1.46 |
| Longest time from scheduled arrival to return, s | 1.75 | 1.52 | 1.63 |
| The same for a stat, s | 1.06 | 1.08 | 1.05 |
| p50 over the 10 s, ms | 1.38 | 1.47 | 1.53 |

The election takes 0.4 to 0.5 s. The shards answer again 1 s after the kill, when the mounts' kernel dentries have expired.
The slowest calls are renames.

### The restore

It took 76.5, 87.3 and 71.7 s against the archive's limit of about 66.2 s: 87%, 76% and 92%. The baseline reached 95%, 80%
and 84% under its lighter ladder. About half of Firn's ladder is above the rate that it holds, so these are restores
under overload; one at a held rate was not measured. Between 559 and 589 restores were cancelled by the load's removals,
and none failed.

### Commands and hardware

Commit `f88b9c1`, and `307c98b` for the baseline; MooseFS 3.0.117 with one master and three chunkservers; CephFS 16.2 with
one MDS, three OSDs of 1 GiB and ceph-fuse. All processes shared one VM: 32 AMD EPYC cores, 125 GiB, one virtual disk,
Linux 6.18, libfuse 3.18.2 for Firn. These commands ran three times in this order, each on a new cluster after `sync` and
a pause of 4 s.

```sh
ladder="python3 bench/compare/ladder.py"
rates=4000,10000,12000,13000,14000,15000,16000,17000,18000,19000,20000,22000
small="--allow-stale --bytes 64MiB --files 2000 --directories 200"
$ladder baseline --details --firn BASELINE/build/bin/firn \
  --rate 2000,4000,5000,6000,7000,8000,9000,10000,11000,12000,14000,16000
$ladder firn --details --rate $rates
$ladder moosefs --mount MOOSEFS/{0..3} --allow-stale --bytes 64MiB --rate $rates
$ladder firn-no-restore --no-restore --rate $rates
$ladder moosefs-durable --mount DURABLE/{0..3} $small --duration 25s --rate 2000,3000,4000,5000,7000
$ladder cephfs --mount CEPHFS/{0..3} $small --duration 20s --rate 100,300,1000,2000
$ladder firn-kill --files 4000 --bytes 768MiB --archive-bandwidth 7943KiB --duration 10s --kill-leader 4 --rate 12000
```

The raw lines:

```
baseline held=10000 wrong=0 failed=0 stale=0 slowest=1449 2000=1.42/9.96/26.3 4000=1.31/8.80/61.5 5000=1.11/7.20/17.5 6000=0.97/7.95/26.9 7000=1.05/9.54/31.9 8000=1.15/16.3/80.3 9000=0.89/8.46/25.9 10000=0.89/8.70/30.0 11000=1.09/12.7/61.8 12000=1.27/19.8/149 14000=1.36/43.6/230 16000=5.02/986/1509 restore=69.2/65.5 files=19407/593/0 stat=0.49/4.44/9.26/18.7 create=2.13/8.28/13.3/14.9 rename=3.21/14.3/24.4/30.0 unlink=2.32/8.40/14.6/22.2 all=0.89/8.70/16.0/30.0 start_delay=0.06/0.43/1.71/6.26 exit=0 t=122
firn held=14000 wrong=0 failed=0 stale=0 slowest=1304 4000=0.87/11.3/24.1 10000=0.71/5.58/23.3 12000=0.71/5.60/18.9 13000=0.84/6.60/26.5 14000=0.94/8.10/78.9 15000=1.16/31.6/396 16000=1.09/14.9/192 17000=1.19/13.5/80.8 18000=1.27/39.8/287 19000=1.41/101/671 20000=1.39/153/1304 22000=1.83/444/930 restore=76.5/66.2 files=19441/559/0 stat=0.45/4.37/10.5/31.1 create=2.20/8.82/18.7/37.5 rename=2.67/13.8/56.0/78.9 unlink=2.10/8.64/17.3/34.8 all=0.94/8.10/18.8/78.9 start_delay=0.06/0.46/2.96/9.67 exit=0 t=111
moosefs held=20000 wrong=0 failed=0 stale=0 slowest=117 4000=0.74/2.72/6.37 10000=0.83/3.31/6.77 12000=0.89/3.74/9.97 13000=0.93/4.22/11.5 14000=0.89/4.28/13.0 15000=0.93/4.59/25.4 16000=1.00/5.38/23.0 17000=1.08/6.38/39.6 18000=1.20/17.0/80.3 19000=1.17/7.91/49.8 20000=1.27/8.84/35.9 22000=1.58/22.6/117 exit=0 t=76
firn-no-restore held=16000 wrong=0 failed=0 stale=0 slowest=554 4000=0.68/3.75/28.3 10000=0.65/4.09/21.4 12000=0.68/4.31/17.1 13000=0.71/5.47/124 14000=0.83/10.2/332 15000=0.95/7.73/36.9 16000=0.99/7.55/37.1 17000=1.03/12.1/186 18000=1.21/54.5/319 19000=1.40/30.3/167 20000=1.36/18.9/131 22000=1.54/184/554 exit=0 t=83
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=4907 2000=1.05/4.27/8.10 3000=1.11/4.95/10.6 4000=1.53/9.87/30.9 5000=2.82/37.0/119 7000=363/1756/4978 exit=0 t=34
cephfs held=300 wrong=0 failed=0 stale=0 slowest=3888 100=4.85/28.5/72.0 300=2.75/9.56/27.5 1000=4.45/25.4/3888 2000=8.53/164/456 exit=0 t=31
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1620 11200=2.59/846/1620 restore=19.0/14.0 files=3856/144/0 exit=0 t=30

baseline held=9000 wrong=0 failed=0 stale=0 slowest=1215 2000=1.40/13.7/29.7 4000=1.36/10.4/64.4 5000=1.14/8.29/40.6 6000=1.03/8.56/28.8 7000=1.06/9.97/35.9 8000=1.01/14.8/116 9000=0.93/9.78/44.8 10000=1.07/11.9/57.7 11000=1.07/12.0/46.1 12000=1.13/15.5/60.4 14000=1.31/29.3/148 16000=4.49/820/1256 restore=83.3/66.4 files=19417/583/0 stat=0.50/4.64/14.0/38.3 create=2.20/8.95/16.1/31.2 rename=3.23/16.7/30.0/44.8 unlink=2.35/10.0/16.6/35.5 all=0.93/9.78/21.1/44.8 start_delay=0.06/0.46/2.76/6.50 exit=0 t=119
firn held=15000 wrong=0 failed=0 stale=0 slowest=1043 4000=0.94/14.4/41.3 10000=0.75/7.11/32.1 12000=0.70/5.83/18.7 13000=0.74/5.98/20.6 14000=0.81/6.59/40.6 15000=0.81/8.36/102 16000=1.11/17.6/214 17000=1.10/12.6/157 18000=1.34/32.3/962 19000=1.49/136/1043 20000=1.27/38.7/383 22000=1.32/52.2/306 restore=87.3/66.4 files=19430/570/0 stat=0.40/4.82/14.1/35.7 create=1.88/9.59/24.4/37.2 rename=2.30/18.1/72.2/102 unlink=1.82/9.33/25.8/41.1 all=0.81/8.36/26.3/102 start_delay=0.06/0.35/2.40/6.97 exit=0 t=137
moosefs held=19000 wrong=0 failed=0 stale=0 slowest=495 4000=0.71/2.69/7.53 10000=0.79/3.09/9.80 12000=0.88/3.66/9.23 13000=0.82/3.45/11.4 14000=0.94/4.40/15.0 15000=1.04/5.34/22.9 16000=1.04/5.53/31.9 17000=0.98/5.38/29.7 18000=1.24/14.6/72.7 19000=1.29/8.86/46.5 20000=1.55/13.7/48.6 22000=2.12/166/495 exit=0 t=77
firn-no-restore held=16000 wrong=0 failed=0 stale=0 slowest=1553 4000=0.71/3.99/25.3 10000=0.64/3.90/29.1 12000=0.65/4.77/17.9 13000=0.72/6.28/89.2 14000=0.83/10.5/187 15000=0.91/48.8/384 16000=0.89/8.88/90.1 17000=0.95/17.1/323 18000=1.68/299/1065 19000=1.46/248/1553 20000=1.28/130/1049 22000=1.37/473/1291 exit=0 t=84
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=4895 2000=0.93/3.50/6.17 3000=1.01/4.60/10.7 4000=1.43/8.04/29.3 5000=2.68/30.4/156 7000=498/2315/4914 exit=0 t=34
cephfs held=0 wrong=0 failed=0 stale=0 slowest=219 100=5.08/26.1/76.7 300=2.98/19.5/87.7 1000=3.75/16.6/52.1 2000=6.64/87.8/219 exit=0 t=26
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=2032 12000=2.70/1153/2054 restore=16.9/14.1 files=3855/145/0 exit=0 t=28

baseline held=6000 wrong=0 failed=0 stale=0 slowest=2397 2000=1.55/18.4/50.4 4000=1.34/13.8/85.5 5000=1.13/9.36/32.4 6000=1.01/9.55/24.7 7000=1.67/18.4/71.5 8000=3.24/247/935 9000=3.29/982/1413 10000=315/2094/2865 11000d=686/2325/2756 12000=60.5/1256/1589 14000=13.7/1219/1517 16000=57.0/1037/1298 restore=78.6/66.3 files=19456/544/0 stat=0.54/3.74/9.40/21.7 create=2.33/9.49/14.9/19.7 rename=3.30/15.1/21.8/24.7 unlink=2.49/10.1/18.6/20.4 all=1.01/9.55/17.3/24.7 start_delay=0.06/0.44/1.78/5.09 exit=0 t=125
firn held=16000 wrong=0 failed=0 stale=0 slowest=1121 4000=0.85/11.2/22.3 10000=0.69/6.15/64.7 12000=0.69/5.86/31.7 13000=0.81/8.78/199 14000=0.75/6.27/24.9 15000=0.83/8.37/39.2 16000=0.92/8.57/95.7 17000=0.98/14.4/304 18000=1.05/11.3/118 19000=1.22/79.4/842 20000=1.14/15.5/75.8 22000=1.67/302/1121 restore=71.7/66.1 files=19411/589/0 stat=0.43/4.54/12.5/29.7 create=2.00/9.26/23.1/39.5 rename=2.52/16.1/83.2/95.7 unlink=1.95/9.24/25.9/38.0 all=0.92/8.57/25.9/95.7 start_delay=0.06/0.32/1.89/6.06 exit=0 t=106
moosefs held=20000 wrong=0 failed=0 stale=0 slowest=195 4000=0.67/2.53/5.51 10000=0.75/2.97/9.18 12000=0.77/3.08/8.78 13000=0.79/3.37/11.0 14000=0.88/3.88/11.0 15000=0.88/4.14/11.5 16000=0.94/4.79/22.3 17000=1.04/5.88/25.6 18000=1.28/19.0/109 19000=1.30/9.28/44.6 20000=1.28/9.94/46.2 22000=1.66/33.8/195 exit=0 t=76
firn-no-restore held=20000 wrong=0 failed=0 stale=0 slowest=717 4000=0.70/4.62/31.7 10000=0.59/4.49/28.5 12000=0.59/3.80/84.9 13000=0.61/4.35/34.8 14000=0.68/5.10/32.7 15000=0.74/7.26/132 16000=0.88/9.74/119 17000=0.82/6.70/50.2 18000=0.85/8.23/162 19000=0.86/7.76/28.2 20000=0.92/9.17/68.7 22000=1.19/133/717 exit=0 t=82
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=4369 2000=0.87/3.65/7.09 3000=1.07/5.32/11.4 4000=1.39/7.83/19.9 5000=2.51/19.7/51.7 7000=424/2302/4435 exit=0 t=33
cephfs held=0 wrong=0 failed=0 stale=0 slowest=3745 100=5.80/28.2/58.2 300=3.32/11.4/35.6 1000=4.61/21.6/74.0 2000=10.6/443/3745 exit=0 t=33
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=3075 12800=678/2118/3235 restore=18.3/13.8 files=3845/155/0 exit=0 t=30
```

## Other workloads

Figures are medians of three runs, with the range in parentheses, unless a row says otherwise. Systems alternate, and
every run checks its answers. All processes share one virtual machine with 32 AMD EPYC cores and one disk. **Idle** means
that it ran nothing else. **Shared** means a load average of 30 to 175 from other jobs; those figures are rough.

**These figures are of commit `bc7e670` or earlier.** The coordinator, `firn rm -r`, mdtest and 3,000 clients
have newer figures without peers in `journal/throughput-limits.md`.

Firn has its defaults: 3 metadata replicas, a sync on a majority, coherent caches and TLS. The peers are MooseFS 3.0.117
and CephFS 16.2 with `ceph-fuse`, each with 3 data replicas and 4 mounts. By default neither syncs a namespace change
before it answers. *Durable* MooseFS has `CHANGELOG_SAVE_MODE=2`, and still one copy of its metadata.

```sh
scripts/build firn client_load
python3 bench/compare --firn firn=build/bin/firn --mounts peer=/mnt/0,/mnt/1,/mnt/2,/mnt/3 ARGUMENTS
```

Each row or table gives its `ARGUMENTS`. `streaming` needs fio, and `mdtest` needs Open MPI and IOR's `mdtest`.

### Restores

| Work | Measured | Target | | Machine, arguments |
| --- | --- | --- | --- | --- |
| 32,768 files of 16 KiB | 91.5% of the archive's limit (87.4 to 91.5) | 90% | met, except in the worst run | idle, `restore --restore-mib 512` |
| 64 files of 8 MiB | 97.5% (97.4 to 97.5) | 90% | met | the same |
| Longest wait of 4 readers behind 200,000 restores | 3.08 s (3.04 to 3.21) | one volume change | met: a 2 s mount and a 1 s seek | shared, `reader` |
| 1 million queued, no archive delay: draining | 46,600 a second (44,600 to 48,200) | 50,000 | **missed** | idle, `coordinator --coordinator-threads 8` |
| The same, with the time to queue them | 38,600 (37,300 to 40,000) | 50,000 | **missed** | the same |
| That with the local cluster's 4 metadata threads | 37,200 (35,900 to 39,800) | 50,000 | **missed** | idle, `coordinator` |
| Queueing the first and the last 100,000 | 234,000 (214,000 to 246,000) and 219,000 (209,000 to 225,000) | no slowdown | met: the ranges overlap | as for draining |

The bulk restores use 8 drives of 8 MiB/s, and mount each volume once; the limit
includes the mounts. Eight drives at the default 400 MiB/s would exceed this machine's disk. The coordinator is limited
by CPU time, of which about half is RocksDB's compaction.

The idle figures of this section, and those of streaming, removal, commands and tools, are of commit `0ebbf08`, or of
`3fb85eb` for 4 metadata threads. The stores have flushed less often since, which may raise the coordinator's rates.

### Streaming

MiB/s with fio, 1 GiB in blocks of 1 MiB. Idle, `streaming --streaming-mib 1024`. The target is to be ahead of both
peers, or at 80% of the disk's limit. With 12 fio jobs the disk wrote 2,560 MiB/s (2,504 to 2,667), which is 853 for three replicas.

| | Firn | MooseFS | CephFS | Against the better peer |
| --- | --- | --- | --- | --- |
| Write and fsync, 1 job | 407 (147 to 533) | 379 (375 to 398) | 303 (175 to 387) | 1.07×, met, except in the worst run |
| Write and fsync, 4 jobs | 473 (465 to 484) | 278 (259 to 301) | 599 (144 to 772) | 0.79×, 55% of the disk, **missed** |
| Cold read, 1 job | 618 (591 to 623) | 417 (397 to 428) | 123 (78 to 176) | 1.48×, met |
| Cold read, 4 jobs | 2,312 (1,984 to 2,322) | 936 (813 to 940) | 431 (401 to 646) | 2.5×, met |

Reads are cold in the client only: they run on another mount, and the servers' caches are not dropped. They vary between
series: MooseFS has also read 2,026 MiB/s with 4 jobs.

### Removing a tree

Empty files a second, 100 to a directory. Idle. `rm -rf` ran on 6,000 files, not on the 200,000 of its target.

| | Firn | Peer's `rm -rf` | Target | |
| --- | --- | --- | --- | --- |
| `rm -rf` (`removal --removal-files 6000`) | 1,231 (1,203 to 1,309) | CephFS 525 (514 to 528) | 3× | 2.3×, **missed** |
| `firn rm -r`, 200,000 files (`batch-removal`) | 85,400 (85,000 to 87,100) at `bc7e670`; 105,500 (100,100 to 114,400) with 8 metadata threads | MooseFS 3,347 (2,796 to 3,479) | 30× | 26×, from separate runs, **missed** |

### mdtest

Files a second. Idle, commit `bc7e670`. The target is 2×.

At the better of 32 and 64 processes, against default MooseFS (`mdtest --mdtest-files 32000 --mdtest-processes 32,64`):

| | Firn | MooseFS | |
| --- | --- | --- | --- |
| create | 11,182 (11,032 to 12,599) | 18,345 (17,891 to 20,337) | 0.61×, **missed** |
| stat | 37,897 (35,633 to 38,305) | 36,742 (36,405 to 37,206) | 1.03×, **missed** |
| unlink | 7,494 (6,998 to 8,308) | 18,455 (15,298 to 19,084) | 0.41×, **missed** |

Against durable MooseFS (`mdtest --mdtest-files 8000 --mdtest-processes 16`). Durable CephFS was slower than it in all six,
in separate runs:

| | Firn | Durable MooseFS | |
| --- | --- | --- | --- |
| 1 process, create | 698 (658 to 731) | 410 (392 to 487) | 1.7×, **missed** |
| 1 process, stat | 7,990 (7,795 to 9,057) | 2,152 (1,952 to 2,398) | 3.7×, met |
| 1 process, unlink | 739 (710 to 899) | 699 (696 to 734) | 1.06×, **missed** |
| 16 processes in one directory, create | 2,996 (2,840 to 3,087) | 1,002 (984 to 1,233) | 3.0×, met |
| The same, stat | 58,784 (55,432 to 59,650) | 6,580 (6,112 to 7,631) | 8.9×, met |
| The same, unlink | 3,201 (3,149 to 3,338) | 1,889 (1,854 to 1,984) | 1.7×, **missed** |

### 3,000 library clients

The target, half of the machine's roofline, is **missed**: the runs peaked at 13,000 to 30,000 operations a second, or 18 to 43% of it.
These runs used an otherwise idle virtual machine with 8 cores, for the default cluster and the generator together.

| Roofline of one operation | Processor time |
| --- | --- |
| 1.27 requests at 63 us (55 to 68) for both ends, none sharing a packet: `runtime_bench connections` | 80 us |
| 0.85 reads at 14 us, and 0.38 changes on 3 replicas at 17 us: `runtime_bench store` | 32 us |
| 8 cores | 71,000 a second |

| Offered a second | Run 1 | Run 2 | Run 3, with longer steps |
| --- | --- | --- | --- |
| 10,000 (run 3: 15,000) | 10,000, p99 223 ms | 10,000, p99 428 ms | 13,000, p99 2.8 s |
| 30,000 | 20,000, p99 3.1 s | 30,300, p99 312 ms | 12,700, p99 4.6 s |
| 120,000 | 14,900 | 13,600 | 11,600 |

Four processes run `client_load mix --clients 3000 --threads 1 --parts 4`. No call failed. Scale has the rates
on separate machines.

### Commands and tools

Files a second. Firn's commands on files of 1 KiB with no archive delay; idle, `commands --command-files 5000`:

| | 5,000 files | 50,000 files |
| --- | --- | --- |
| `hsm archive -r --wait` | 26,000 (25,300 to 27,300) | 39,500 (36,900 to 40,300) |
| `hsm release -r` | 57,000 (49,400 to 57,000) | 79,300 (79,000 to 81,700) |
| `hsm state -r` | 83,200 (60,000 to 85,700) | 125,200 (107,900 to 138,000) |
| `fsck` | 81,300 (75,300 to 97,500) | 198,700 (195,400 to 199,800) |

Single-threaded tools on files of 8 KiB, against default MooseFS; idle, `tools --tool-files 300`:

| | Firn, 300 files | MooseFS | Firn, 3,000 files | MooseFS |
| --- | --- | --- | --- | --- |
| untar with chown and chmod, as for root | 305 (244 to 315) | 346 (305 to 357) | 272 (250 to 275) | 345 (322 to 382) |
| untar without, as for other users | 485 (447 to 540) | 362 (361 to 370) | 472 (438 to 551) | 370 (361 to 415) |
| `ls -lR` | 6,520 (6,262 to 6,629) | 3,604 (3,250 to 3,787) | 3,790 (3,053 to 5,408) | 3,867 (3,473 to 4,301) |
| `find` | 9,408 (9,210 to 9,653) | 33,174 (31,688 to 37,875) | 50,338 (45,606 to 52,841) | 77,126 (72,078 to 77,270) |
| `du` | 5,225 (5,014 to 6,284) | 9,680 (9,267 to 9,990) | 7,753 (6,242 to 8,091) | 13,502 (12,903 to 16,095) |
| read 8 KiB | 1,703 (1,550 to 2,065) | 1,012 (944 to 1,043) | 1,357 (1,072 to 1,845) | 945 (881 to 1,087) |

8 KiB is the largest size that is stored in the shard, so larger files are written and read
more slowly. Each run of Firn has a new cluster, so its walks include the opening of connections and sessions.

## The figures as of commit `86f512ab`

The main job and the serial tools are from 0.4.0, with small datasets, and the rest from 0.2.0. One VM with 32 AMD EPYC cores and Linux 6.18; MooseFS 3.0.117.

### The main job

Stat, create, rename and unlink by an unprivileged user below 0750 directories, while a bulk restore and 16 blocked readers run in the same
directories. The datasets are smaller than the standard 20,000 files and 4 GiB. A rate is held if its p99 stays under 10 ms for 30 s.
Cells give that p99 in ms for each run, in bold if the rate was held. † marks a run in which the virtual CPUs waited over 50 s in total for the host.
MooseFS has a dataset of 64 MiB, and shares its marks with the run of 0.3.0 before it.

**The goal of twice the rate of default MooseFS is missed.** With 4 mounts Firn's best run holds 0.6 times MooseFS's best, and with 32 mounts its median holds at most 0.31 times.

#### 4 mounts

The host disturbed most runs, so these figures give no median. The two undisturbed runs held 13,000 and 15,500 operations/s.

| System | Operations/s | p99 | Wait for the host, s | Restore, % of the archive's limit |
| --- | --- | --- | --- | --- |
| 0.4.0; 8,000 files, 512 MiB | 13,000 | 53.7†; 14.9†; **8.90** | 206; 69; 13 | 56; 78; 81 |
| | 15,500 | 461†; 25.6†; 10.4 | | |
| | 18,000 | 2,357†; 201†; 28.2 | | |
| 0.3.0; the same | 6,000 | 11.6†; 15.8†; 17.4† | 61; 190; 77 | 86; 73; 60 |
| | 7,500 | 21.3†; 26.0†; 42.2† | | |
| MooseFS | 26,000 | **3.99**†; 36.0†; 66.4† | | |
| | 29,000 | 10.4†; 14.3†; 121† | | |
| 0.4.0; 2,000 files, 64 MiB; repeated afterwards, without the others | 13,000 | **7.12**; 11.2†; 10.4† | 10; 59; 64 | 74; 77; 73 |
| | 15,500 | **6.51**; 21.5†; 15.6† | | |

- On an earlier, quiet host 0.3.0 held 5,920 to 7,040 operations/s, and MooseFS 26,000 to 29,000.
- At 15,500/s, in the run that held it, the p50 is 0.95 ms, the p99.9 29.7 ms and the maximum 146 ms.
- At 18,000/s an operation costs 6.9 FUSE requests, 2.1 RPCs and 1.4 ms of CPU time, polling and the restore included.
- With `--seed 7 --zipf-exponent 1.2 --directories 300`, no restore and one step of 10 s each, 0.4.0 had a p99 of 8.61 ms at 13,000/s. Version 0.3.0 had 5.83 ms at 5,000/s and 645 ms at 7,500/s.
- MooseFS with `fsync` of its changelog had a p99 of 5.60 ms at 3,500/s and 21.5 ms at 5,000/s, in one step of 20 s each.

#### 32 mounts

4,000 files of 256 MiB in all.

| System | Operations/s | p99 | Wait for the host, s | Restore, % of the archive's limit |
| --- | --- | --- | --- | --- |
| 0.4.0 | 8,000 | 10.5†; **7.37**; **7.76** | 59; 7; 14 | 59; 77; 66 |
| | 10,000 | 32.4†; **9.76**; 14.9 | | |
| | 12,000 | 45.6†; 14.7; 28.0 | | |
| 0.3.0 | 3,000 | 14.7; 28.8; 13.4 | 10; 23; 6 | 72; 73; 72 |
| | 4,000 | 83.2; 104; 67.4 | | |
| MooseFS | 22,000 | **5.97**; **5.81**; **5.95** | | |
| | 26,000 | **8.48**; **5.99**; **6.45** | | |

At 12,000/s an operation costs 9.4 FUSE requests, 2.2 RPCs and 1.7 to 1.9 ms of CPU time.

```sh
scripts/build firn campaign client_load
ladder="python3 bench/compare/ladder.py"      # add --firn PATH for another build
$ladder firn --mount-count 4 --files 8000 --bytes 512MiB --rate 13000,15500,18000 --duration 90s --details
$ladder firn --mount-count 32 --files 4000 --bytes 256MiB --rate 8000,10000,12000 --duration 90s --details
$ladder moosefs --mount MOOSEFS/{0..3} --allow-stale --protected-levels 2 --files 8000 --bytes 64MiB \
  --rate 26000,29000 --duration 60s
```

#### Serial tools

One process on 3,000 files of 8 KiB, 100 to a directory, in files a second. Three alternating runs on a quiet host, with a slightly earlier build of 0.4.0.

| Command | Firn | MooseFS | Ratio of the medians |
| --- | --- | --- | --- |
| `tar -xf`, as root | 337; 320; 327 | 378; 349; 375 | 0.87 |
| `chmod -R g+w` | 1,534; 1,456; 1,450 | 3,119; 2,883; 3,031 | 0.48 |
| `rm -rf` | 1,280; 1,189; 1,170 | 3,230; 2,968; 2,960 | 0.40 |

### Failover, restores and one directory

Measured on 0.2.0. Cells list each run, with the median of three in bold. † marks steal time above 2% of the machine's CPU time.

| Work | Target | Firn | Result | 0.1.0 | `baseline` |
| --- | --- | --- | --- | --- | --- |
| Slowest call with a leader killed at 14,700/s (earlier builds: 4,080/s), s | No error, 1.5 | **1.24**; 1.12; 1.81† | Met, except in run 3 | **1.40**; 1.38; 1.75 | 2.33; 1.57 |
| Restore alone, % of the archive's limit | 90 | 88†; 92; **91** | Met, except in run 1 | **85**†; 82; 91 | **90**†; 93; 90 |
| Restore beside 16 readers, % | 70 | 66†; **69**; 74 | **Missed**; 5.3× version 0.1.0 | 13; **13**; 12 | 15; **14**; 11 |
| 3,000 library clients in one directory, steps of 3 s, p99 under 100 ms, operations/s | 55,000 | Under 30,000; 42,000; **30,000** | 55% of the target, **missed** | | |

The restores use 8,000 files and 256 MiB, with a limit of 26 s; four to six such clusters ran at once.

```sh
volumes=--cluster-option=--archive-volume-size=16MiB
$ladder kill --files 4000 --bytes 128MiB $volumes --archive-bandwidth 2MiB --rate 14700 --duration 8s --kill-leader 4
# With 16 readers or 0. SIGUSR1 to `campaign` ends the load once the restore has ended.
$ladder restore --files 8000 --bytes 256MiB $volumes --archive-bandwidth 1536KiB --blocked-readers 16 \
  --threads 8 --rate 100 --duration 280s
build/bin/firn cluster up --dir CLUSTER --mounts 0
build/bin/client_load mix --config CLUSTER/firn.toml --clients 3000 --threads 10 --directories 1 --max-calls 1 \
  --step-seconds 3 --rate 30000 42000 55000 70000
```

### Metadata throughput

Measured on 0.2.0. `mdtest -F -C -T -r -u` on 12,800 files, in files a second at the better of 32 and 128 processes: median and range. The target is 2×.
These runs are from another machine of the same size, with Linux 7.3 and a slightly later build. Firn ran three times, the others twice.

| Work | Firn | MooseFS | Speed ratio | 0.1.0 | `baseline` |
| --- | --- | --- | --- | --- | --- |
| create | 34,947 (26,075 to 49,931) | 23,379 (23,037 to 23,721) | 1.49×, **missed** | 28,953, 1.21× | 9,260, 3.77× |
| stat | 217,041 (213,801 to 261,343) | 50,909 (50,636 to 51,183) | 4.26× | 86,349, 2.51× | 50,208, 4.32× |
| unlink | 38,879 (36,274 to 52,840) | 25,458 (25,254 to 25,663) | 1.53×, **missed** | 29,207, 1.33× | 6,069, 6.41× |

```sh
python3 bench/compare --firn firn=build/bin/firn --mounts moosefs=/mnt/0,/mnt/1,/mnt/2,/mnt/3 \
  mdtest --mdtest PATH --mdtest-files 12800 --mdtest-processes 32,128
```

### Ordinary programs

Measured on 0.2.0. The target is 1× MooseFS, and 28 of the 36 figures reach it. Firn has the median and range of three runs, MooseFS the better
of only two (the worse in brackets). The host disturbed the first run of each. The earlier builds ran once, with Firn's speed ratio
beside each figure; the host disturbed their first eight rows and the tools of 0.1.0, which inflates those ratios.

The tools work on files of 8 KiB, the largest that are stored in the shard. fio syncs its writes, and
reads on another mount, without dropping the servers' caches.
Writes of 4 KiB are 19 to 30% slower than in the one run of 0.1.0.

| Work | Firn | MooseFS | Speed ratio | 0.1.0 | `baseline` |
| --- | --- | --- | --- | --- | --- |
| `git clone`, 150 files, s | 0.598 (0.501 to 0.743) | 0.749 (1.19) | 1.25× | 2.08, 3.48× | 1.1, 1.84× |
| `git clone`, 1,500 files, s | 3.73 (3.41 to 4.34) | 5.38 (8.26) | 1.44× | 14.7, 3.94× | 6.44, 1.73× |
| `import numpy`, s | 0.333 (0.277 to 0.41) | 0.363 (0.539) | 1.09× | 0.79, 2.37× | 0.409, 1.23× |
| `import xarray`, s | 1.38 (1.33 to 1.86) | 1.64 (2.79) | 1.19× | 3.14, 2.28× | 3.9, 2.83× |
| `make -j8`, 30 sources, s | 0.436 (0.417 to 0.665) | 1.12 (2.56) | 2.57× | 2.74, 6.28× | 2.59, 5.94× |
| `make -j8`, 300 sources, s | 3.36 (3.33 to 6.29) | 9.95 (19.3) | 2.96× | 19.4, 5.77× | 15.5, 4.61× |
| `ncks -3`, 8 MiB, s | 0.246 (0.242 to 0.638) | 0.394 (0.525) | 1.60× | 0.859, 3.49× | 0.984, 4.00× |
| `ncks -3`, 80 MiB, s | 1.46 (1.4 to 4.01) | 3.58 (4.28) | 2.45× | 6.81, 4.66× | 11.2, 7.67× |
| untar as root, 100 files, files/s | 335 (100 to 419) | 340 (273) | 0.99×, **missed** | 149, 2.25× | 160, 2.09× |
| untar as root, 1,000 files, files/s | 349 (104 to 398) | 326 (245) | 1.07× | 134, 2.60× | 178, 1.96× |
| untar without chown and chmod, 100 files, files/s | 606 (161 to 705) | 340 (268) | 1.78× | 247, 2.45× | 213, 2.85× |
| untar without chown and chmod, 1,000 files, files/s | 682 (179 to 691) | 357 (274) | 1.91× | 372, 1.83× | 269, 2.54× |
| `ls -lR`, 100 files, files/s | 4,256 (2,697 to 5,016) | 3,657 (3,426) | 1.16× | 3,228, 1.32× | 3,853, 1.10× |
| `ls -lR`, 1,000 files, files/s | 13,556 (5,416 to 15,087) | 3,924 (3,062) | 3.45× | 2,101, 6.45× | 6,052, 2.24× |
| `find`, 100 files, files/s | 10,441 (8,240 to 10,697) | 15,468 (12,452) | 0.68×, **missed** | 2,475, 4.22× | 2,684, 3.89× |
| `find`, 1,000 files, files/s | 67,516 (24,240 to 70,437) | 58,522 (42,361) | 1.15× | 21,837, 3.09× | 19,347, 3.49× |
| `du`, 100 files, files/s | 5,769 (3,639 to 6,116) | 6,160 (5,853) | 0.94×, **missed** | 2,062, 2.80× | 2,417, 2.39× |
| `du`, 1,000 files, files/s | 30,117 (16,664 to 31,505) | 12,647 (8,229) | 2.38× | 2,534, 11.89× | 9,371, 3.21× |
| Reading each file, 100 files, files/s | 1,913 (1,436 to 1,917) | 931 (692) | 2.05× | 1,391, 1.38× | 998, 1.92× |
| Reading each file, 1,000 files, files/s | 1,661 (671 to 1,729) | 994 (730) | 1.67× | 418, 3.97× | 1,293, 1.28× |
| `rm -rf`, 100 files, files/s | 1,010 (311 to 1,176) | 2,295 (2,003) | 0.44×, **missed** | 483, 2.09× | 718, 1.41× |
| `rm -rf`, 1,000 files, files/s | 1,278 (371 to 1,386) | 2,838 (2,272) | 0.45×, **missed** | 1,021, 1.25× | 795, 1.61× |
| fio `write` of 2 MiB, `bs=4k`, MiB/s | 42.6 (20.4 to 48.8) | 40.8 (29.9) | 1.04× | 60.6, 0.70× | 74.1, 0.57× |
| fio `write` of 16 MiB, `bs=4k`, MiB/s | 61.8 (24.8 to 81.2) | 41 (20.1) | 1.51× | 76.2, 0.81× | 61.3, 1.01× |
| fio `read` of 2 MiB, `bs=4k`, MiB/s | 182 (154 to 182) | 333 (250) | 0.55×, **missed** | 105, 1.73× | 200, 0.91× |
| fio `read` of 16 MiB, `bs=4k`, MiB/s | 552 (225 to 552) | 485 (372) | 1.14× | 112, 4.93× | 308, 1.79× |
| fio `randwrite` of 2 MiB, `bs=4k`, MiB/s | 48.8 (24.1 to 51.3) | 19.4 (12.5) | 2.52× | 66.7, 0.73× | 62.5, 0.78× |
| fio `randwrite` of 16 MiB, `bs=4k`, MiB/s | 54.4 (27.8 to 54.4) | 23.6 (16.3) | 2.31× | 72.1, 0.75× | 48.6, 1.12× |
| fio `randread` of 2 MiB, `bs=4k`, MiB/s | 10 (4.9 to 13.1) | 10.5 (7.87) | 0.95×, **missed** | 5.15, 1.94× | 4.94, 2.02× |
| fio `randread` of 16 MiB, `bs=4k`, MiB/s | 15.4 (5.56 to 16.6) | 10.5 (8.98) | 1.47× | 7.92, 1.94× | 7.38, 2.09× |
| fio `write` of 512 MiB, `bs=1M`, MiB/s | 456 (212 to 507) | 357 (153) | 1.28× | 441, 1.03× | 274, 1.66× |
| fio `read` of 512 MiB, `bs=1M`, MiB/s | 892 (392 to 981) | 627 (378) | 1.42× | 900, 0.99× | 723, 1.23× |
| fio `write` of 64 MiB, `bs=1M`, 4 jobs, MiB/s | 388 (139 to 395) | 294 (125) | 1.32× | 395, 0.98× | 252, 1.54× |
| fio `read` of 64 MiB, `bs=1M`, 4 jobs, MiB/s | 1,333 (627 to 1,524) | 1,524 (660) | 0.87×, **missed** | 1,455, 0.92× | 587, 2.27× |
| fio `write` of 512 MiB, `bs=1M`, 4 jobs, MiB/s | 472 (228 to 540) | 318 (90.4) | 1.48× | 570, 0.83× | 258, 1.83× |
| fio `read` of 512 MiB, `bs=1M`, 4 jobs, MiB/s | 2,349 (724 to 2,393) | 1,403 (295) | 1.67× | 1,778, 1.32× | 713, 3.29× |

```sh
python3 bench/compare --firn firn=build/bin/firn --mounts moosefs=/mnt/0,/mnt/1,/mnt/2,/mnt/3 \
  applications tools small-io streaming --tool-files 100 --small-io-mib 16 --streaming-mib 512
```

It needs fio, git, make, gcc, nco, python3-xarray and python3-netcdf4. `--help` lists further workloads, for the restore
queue and Firn's commands, which have no current figures.
