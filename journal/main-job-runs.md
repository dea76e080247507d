# The runs of the main job

The earliest measurement is first. `earlier-figures.md` has the reports of the older ones.

## First measurement

2027-01-07, commit `c562a90` against tag `baseline`. `earlier-figures.md` has the hardware and the format of
the lines. These are all the runs, in the order in which they ran; none was dropped or repeated. The generator was the
newer commit's for every system. CephFS was planned last and did not fit in the time.

### Wrong guesses

- I expected Firn's knee between 14,000 and 26,000/s. It was 10,000 to 14,000 with the restore and 14,000 without. The
  earlier runs in `main-job-speed.md` often had a p99 under 10 ms at 20,000/s, with 6,000 files, steps of 1.5 s and an older
  commit. Here the best p99 at 20,000/s was 31.5 ms. I did not isolate whether the dataset, the step length, the host or
  a later commit makes the difference. MooseFS held the same 18,000/s as before.
- So the ladders have no step at 8,000/s, 80% of the held rate, and the cost of the restore is only bracketed.
- I expected durable MooseFS near 2,000/s. It held the top of its ladder, 4,000/s, twice.

### The one-round commit by itself

`firn-two-round` is the same commit with `TryParallelCommit` returning false at once. No restore.

| | Held, operations/s | p99 at 12,000/s, ms | p99 at 16,000/s, ms | p99 at 20,000/s, ms |
| --- | --- | --- | --- | --- |
| One round | 14,000, 14,000, 14,000 | 4.18, 6.15, 4.27 | 10.3, 14.4, 16.4 | 286, 810, 31.5 |
| Two rounds | 14,000, 16,000, 16,000 | 5.26, 4.88, 5.04 | 620, 9.98, 7.79 | 19.6, 98.8, 16.2 |

No gain was measured, and near saturation it may be a loss. The order is a confounder: the one-round binary always ran
right after the standard run's data was deleted and synced, and the other about 45 s later. The same order may have
raised the no-restore p99, and so lowered the apparent cost of the restore. A comparison in both orders should decide
whether the one-round commit stays.

### Interference

Seconds that the VM's CPUs waited for the host's, summed over the cores, in about 200 s each:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Baseline and MooseFS | 4.6 | 5.0 | 114.2 |
| Firn | 7.8 | 131.8 | 17.0 |

### Raw lines

The ladders are in the lines. Steps took 5 s with a restore and 3 s without, on smaller datasets.

```text
baseline held=10000 wrong=0 failed=0 stale=0 slowest=871 2000=1.31/8.91/19.4 4000=1.25/8.94/51.7 5000=0.91/6.55/23.5 6000=0.90/6.69/23.4 7000=0.82/6.28/17.0 8000=0.87/15.9/133 9000=0.87/9.14/56.6 10000=0.95/9.43/46.2 11000=1.01/10.2/30.0 12000=1.13/14.9/62.8 14000=1.12/17.1/84.3 16000=1.50/304/871 restore=72.3/64.5 files=19452/548/0 stat=0.49/4.57/9.82/19.2 create=2.15/8.32/12.9/19.6 rename=3.21/16.2/33.1/46.2 unlink=2.34/9.19/13.4/16.0 all=0.95/9.43/18.7/46.2 start_delay=0.06/0.43/1.87/5.06 exit=0 t=114
moosefs held=18000 wrong=0 failed=0 stale=0 slowest=1207 2000=0.66/2.35/3.86 6000=0.74/2.83/6.48 10000=0.79/3.20/11.4 12000=0.82/3.35/8.72 14000=0.87/3.92/21.4 16000=1.01/5.25/13.6 18000=1.13/7.19/34.3 20000=1.31/12.0/61.6 22000=1.75/29.0/105 24000=4.63/513/893 28000=376/1078/1538 32000d=586/1266/1884 exit=0 t=56
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=25 1000=0.93/3.24/4.44 1500=0.96/3.75/5.65 2000=1.01/4.43/9.21 2500=1.10/6.20/13.8 3000=1.24/5.64/13.3 4000=1.63/9.64/24.9 exit=0 t=26
firn held=14000 wrong=0 failed=0 stale=0 slowest=1476 2000=1.26/15.9/30.6 6000=0.83/6.65/15.0 10000=0.77/6.42/16.6 12000=0.80/6.85/21.5 14000=0.87/7.81/32.1 16000=1.03/11.2/60.1 18000=1.28/20.6/586 20000=2.01/216/1303 22000=1.52/79.5/432 24000=1.96/410/1476 28000=258/929/1894 32000d=774/1758/2346 restore=74.5/66.3 files=19426/574/0 stat=0.44/4.06/9.42/19.5 create=1.86/8.63/14.5/20.0 rename=2.32/11.4/21.8/32.1 unlink=1.82/8.79/13.5/15.9 all=0.87/7.81/14.2/32.1 start_delay=0.06/0.30/1.92/8.13 exit=0 t=118
firn-no-restore held=14000 wrong=0 failed=0 stale=0 slowest=1183 6000=0.68/5.33/23.8 12000=0.76/4.18/21.4 14000=0.85/5.14/17.3 16000=1.04/10.3/102 18000=1.36/13.4/109 20000=2.39/286/1183 24000=1.62/283/578 exit=0 t=29
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1894 11200=1.39/1116/2018 exit=0 t=15
firn-two-round held=14000 wrong=0 failed=0 stale=0 slowest=1882 6000=0.73/5.70/24.2 12000=0.76/5.26/17.2 14000=0.90/7.06/22.1 16000=3.78/620/1882 18000=1.15/13.9/80.9 20000=1.21/19.6/77.1 24000=1.55/539/741 exit=0 t=29

baseline held=7000 wrong=0 failed=0 stale=0 slowest=725 2000=1.53/27.4/74.0 4000=1.34/9.89/57.3 5000=1.15/8.65/26.5 6000=0.97/8.28/23.6 7000=1.03/9.36/34.3 8000=1.08/16.0/82.7 9000=0.95/10.2/25.8 10000=1.03/12.2/44.6 11000=1.12/17.3/96.6 12000=1.23/35.3/306 14000=1.33/50.3/217 16000=1.42/357/725 restore=71.1/66.8 files=19479/521/0 stat=0.54/4.29/9.89/28.3 create=2.28/9.23/14.4/31.9 rename=3.29/15.1/26.2/34.3 unlink=2.50/9.56/18.6/33.1 all=1.03/9.36/18.0/34.3 start_delay=0.06/0.45/1.94/4.85 exit=0 t=109
moosefs held=20000 wrong=0 failed=0 stale=0 slowest=1226 2000=0.66/2.65/6.32 6000=0.74/2.71/5.27 10000=0.77/3.10/6.44 12000=0.81/3.26/9.62 14000=0.89/4.11/12.0 16000=1.01/5.14/15.4 18000=1.09/6.40/25.7 20000=1.33/9.91/59.2 22000=1.81/46.0/246 24000=56.4/647/966 28000=367/1010/1537 32000d=547/1269/1891 exit=0 t=56
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=21 1000=0.86/2.94/4.86 1500=1.22/5.81/20.8 2000=1.04/4.51/7.62 2500=1.21/5.47/9.21 3000=1.22/6.50/17.6 4000=1.75/9.48/20.2 exit=0 t=26
firn held=10000 wrong=0 failed=0 stale=0 slowest=1730 2000=1.16/14.1/29.8 6000=0.86/7.30/24.6 10000=0.89/8.93/26.6 12000=1.12/10.9/79.5 14000=2.24/334/847 16000=1.57/48.4/420 18000=97.7/1016/1713 20000=557/1524/1935 22000d=553/1537/2267 24000d=781/2153/2775 28000d=1555/3322/3908 32000d=1413/2668/3219 restore=74.1/66.3 files=19424/576/0 stat=0.47/4.00/10.8/22.0 create=2.05/11.8/19.4/24.2 rename=2.50/13.0/21.3/26.6 unlink=2.01/10.7/19.8/22.2 all=0.89/8.93/17.1/26.6 start_delay=0.06/0.40/3.18/6.86 exit=0 t=109
firn-no-restore held=14000 wrong=0 failed=0 stale=0 slowest=1283 6000=0.85/6.67/31.5 12000=0.92/6.15/41.3 14000=1.11/7.31/32.0 16000=1.40/14.4/83.9 18000=2.08/340/695 20000=3.99/810/1283 24000=325/1153/1488 exit=0 t=32
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1785 8000=1.29/1072/1785 exit=0 t=15
firn-two-round held=16000 wrong=0 failed=0 stale=0 slowest=1138 6000=0.70/6.40/42.2 12000=0.72/4.88/13.9 14000=0.82/7.85/103 16000=0.92/9.98/110 18000=1.15/13.9/190 20000=1.32/98.8/291 24000=1.56/463/1138 exit=0 t=30

baseline held=0 wrong=0 failed=0 stale=0 slowest=2091 2000=1.72/21.9/56.7 4000=1.57/14.0/48.8 5000=1.97/23.3/89.3 6000=3.17/124/592 7000=2.76/61.6/200 8000=3.25/172/539 9000=2.39/240/704 10000=1.87/59.0/309 11000=1.97/84.4/425 12000=3.67/1156/2008 14000=598/1796/2449 16000d=676/1972/2548 restore=75.9/65.5 files=19451/549/0 exit=0 t=124
moosefs held=16000 wrong=0 failed=0 stale=0 slowest=1296 2000=0.72/2.86/6.24 6000=0.79/2.99/6.65 10000=0.81/3.31/8.27 12000=0.93/3.95/9.00 14000=1.03/5.00/19.0 16000=1.24/7.26/22.6 18000=1.48/10.3/32.6 20000=1.72/36.3/168 22000=2.72/465/1296 24000=5.42/625/999 28000=336/820/1678 32000d=604/1303/1567 exit=0 t=56
moosefs-durable held=3000 wrong=0 failed=0 stale=0 slowest=28 1000=1.03/3.60/5.85 1500=1.11/4.39/7.08 2000=1.15/4.58/7.86 2500=1.17/5.76/13.1 3000=1.27/6.31/10.7 4000=1.96/11.4/28.4 exit=0 t=27
firn held=10000 wrong=0 failed=0 stale=0 slowest=1564 2000=1.37/17.4/38.1 6000=0.96/9.27/27.9 10000=0.92/8.68/20.4 12000=1.04/10.9/55.6 14000=1.08/12.5/57.1 16000=1.38/24.1/135 18000=1.68/215/1564 20000=1.81/344/1051 22000=15.6/653/997 24000=194/994/1298 28000d=706/1562/2158 32000d=821/1688/2536 restore=89.3/66.3 files=19465/535/0 stat=0.49/4.11/9.57/15.9 create=2.14/10.6/16.0/20.4 rename=2.60/11.3/16.5/18.9 unlink=2.12/10.1/14.1/18.2 all=0.92/8.68/13.7/20.4 start_delay=0.06/0.42/2.62/6.18 exit=0 t=137
firn-no-restore held=14000 wrong=0 failed=0 stale=0 slowest=1117 6000=0.81/6.64/36.9 12000=0.78/4.27/12.8 14000=0.91/8.29/88.8 16000=1.17/16.4/182 18000=1.25/26.7/294 20000=1.36/31.5/363 24000=34.7/658/1129 exit=0 t=30
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1656 8000=1.26/1100/1702 exit=0 t=15
firn-two-round held=16000 wrong=0 failed=0 stale=0 slowest=855 6000=0.71/6.06/23.3 12000=0.70/5.04/14.2 14000=0.80/8.63/164 16000=0.89/7.79/55.1 18000=1.00/10.6/58.1 20000=1.13/16.2/102 24000=27.5/627/902 exit=0 t=29
```

## Second measurement

2027-01-07, commit `f88b9c1` against tag `baseline`, with the commands in `earlier-figures.md`. Again these are all the runs,
in order. Firn with and without a restore and default MooseFS now share one ladder and one step length.

- Firn went from 10,000 to 15,000/s. The baseline, which did not change, went from 7,000 to 9,000/s and MooseFS from
  18,000 to 20,000/s, so part of that is a quieter host. Against the baseline, the ratio went from 1.4 to 1.7.
- Wrong guess: short experiments had held 16,000 to 18,000/s. With the standard restore, 17,000/s missed in every run.
- The slowest call after a leader is killed was under 2 s in the first measurement, without a restore and at 8,000 to
  11,200/s. With a restore, it is 1.62 s at 11,200/s, 2.03 s at 12,000/s and 3.08 s at 12,800/s. In the last run the p50 was
  678 ms, so the backlog lasted for most of the run. The two remaining processes may be near saturation at that rate. I did
  not isolate the rate from the restore or the host, whose waits were high for such short runs.
- Default MooseFS missed at 18,000/s in all three runs and held 19,000/s. That step starts about 40 s into the load, so
  the cause may be periodic. I did not look for it.
- A restore at a fixed held rate was planned last and did not fit in the time.

Seconds that the VM's CPUs waited for the host's, summed over the cores:

| | Wall time, s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Baseline | 124 to 130 | 17.9 | 10.7 | 129.4 |
| Firn | 110 to 141 | 8.3 | 3.7 | 1.6 |
| MooseFS | 92 to 93 | 3.0 | 3.6 | 2.8 |
| Firn, no restore | 86 to 88 | 14.5 | 3.6 | 1.1 |
| Durable MooseFS and CephFS | 104 to 112 | 5.0 | 2.2 | 8.4 |
| Firn, leader killed | 32 to 34 | 15.8 | 9.4 | 20.8 |

```text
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

## Third measurement

2027-01-08, commit `aefb571`, 32 cores, medians of three runs. Firn held 12,000/s with the restore (14,000, 12,000, none) and 17,000
without; default MooseFS 17,000 and durable 4,000. The unchanged baseline did worse too (10,000, none, none), so host and code
are not separated. Time `17014d0`, the pacing of removals, against its parent next.

The other rows of that series, not yet in `docs/`: killed leader 1.48 s (worst 1.91); bulk restores 91.6 and 97.7%; blocked reader
3.03 s; coordinator 62,600/s draining and 49,500 with queueing; `firn rm -r` 108,700/s against MooseFS's 3,149; 3,000 clients 44,000/s;
writes 457 and 503 MiB/s with 1 and 4 jobs (MooseFS 410 with 1; 0.83 times CephFS with 4); cold reads 951 and 2,376 MiB/s
(MooseFS 611 and 1,679), still through the page cache.

```text
baseline held=10000 wrong=0 failed=0 stale=0 slowest=222 2000=1.44/11.2/24.8 4000=1.32/10.1/56.1 5000=0.99/6.68/21.1 6000=1.06/9.05/41.2 7000=0.94/8.01/28.8 8000=1.00/12.2/59.3 9000=0.92/8.83/43.7 10000=0.94/9.98/46.1 11000=1.03/10.8/39.2 12000=1.01/11.5/38.8 14000=1.21/23.7/121 16000=1.27/32.6/222 restore=70.7/66.1 files=19434/566/0 stat=0.50/4.55/10.4/20.2 create=2.19/8.68/18.1/24.8 rename=3.28/17.8/32.5/46.1 unlink=2.40/10.4/18.0/23.7 all=0.94/9.98/21.0/46.1 start_delay=0.06/0.45/1.62/6.66 exit=0 t=110
firn held=14000 wrong=0 failed=0 stale=0 slowest=2385 4000=0.88/27.6/96.3 10000=1.05/72.5/328 12000=1.32/269/734 13000=1.03/11.6/39.7 14000=1.00/9.13/121 15000=1.09/51.7/547 16000=1.24/43.5/415 17000=2.22/426/2385 18000=1.64/116/880 20000=1.62/324/1155 22000=1.63/529/951 24000=161/833/1288 restore=74.6/66.3 files=19408/592/0 stat=0.46/5.08/13.0/53.1 create=2.24/9.69/23.8/62.4 rename=2.80/16.9/105/121 unlink=2.17/9.39/27.2/60.5 all=1.00/9.13/36.9/121 start_delay=0.06/0.36/2.51/5.49 exit=0 t=110
moosefs held=17000 wrong=0 failed=0 stale=0 slowest=1117 4000=0.69/2.55/5.39 10000=0.78/3.13/11.5 12000=0.80/3.18/10.0 13000=0.86/3.79/23.0 14000=0.84/3.65/12.6 15000=0.92/4.32/14.0 16000=0.96/4.95/16.2 17000=1.07/6.04/18.9 18000=1.27/15.0/74.6 20000=1.56/19.0/119 22000=1.71/38.2/222 24000=2.87/665/1120 exit=0 t=77
firn-no-restore held=17000 wrong=0 failed=0 stale=0 slowest=609 4000=0.68/3.39/29.0 10000=0.59/3.24/8.70 12000=0.67/4.06/11.3 13000=0.66/4.06/13.2 14000=0.70/5.12/25.5 15000=0.73/4.88/15.2 16000=0.91/16.5/241 17000=0.92/6.45/120 18000=1.03/10.9/132 20000=1.07/10.8/152 22000=1.32/63.4/609 24000=1.49/144/422 exit=0 t=81
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=4254 2000=0.87/3.52/6.42 3000=1.00/4.51/9.34 4000=1.25/6.36/12.9 5000=1.90/20.7/160 7000=114/1458/4254 exit=0 t=33
cephfs held=0 wrong=0 failed=0 stale=0 slowest=6852 100=5.04/24.9/75.2 300=3.09/11.6/30.3 1000=4.83/56.1/156 2000=19.2/3774/6852 exit=0 t=30
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1907 11200=2.96/850/1907 restore=17.5/14.2 files=3860/140/0 exit=0 t=28

baseline held=0 wrong=0 failed=0 stale=0 slowest=3078 2000=1.80/21.1/79.1 4000=1.47/12.6/60.0 5000=1.08/11.5/108 6000=1.25/12.6/33.3 7000=1.30/14.9/61.1 8000=1.33/26.7/126 9000=4.51/1409/2052 10000=9.15/1383/1834 11000d=346/2592/3534 12000d=1430/3485/4035 14000d=1184/2441/2959 16000de=548/2278/2536 restore=68.9/65.9 files=19423/577/0 exit=0 t=112
firn held=12000 wrong=0 failed=0 stale=0 slowest=1763 4000=1.05/10.6/38.5 10000=0.99/8.37/25.1 12000=0.99/9.43/104 13000=1.09/10.6/92.7 14000=1.30/13.5/99.4 15000=1.53/167/764 16000=1.43/18.1/135 17000=2.63/466/1763 18000=1.83/439/770 20000=1.59/94.7/447 22000=5.22/627/1363 24000=96.8/796/1447 restore=73.1/66.1 files=19446/554/0 stat=0.47/5.09/12.4/47.2 create=2.44/10.6/19.6/42.7 rename=2.99/15.1/57.6/104 unlink=2.35/9.57/17.1/46.4 all=0.99/9.43/21.4/104 start_delay=0.06/0.40/2.61/6.65 exit=0 t=122
moosefs held=17000 wrong=0 failed=0 stale=0 slowest=1417 4000=0.73/2.75/5.57 10000=0.82/3.33/16.6 12000=0.85/3.46/8.60 13000=0.88/3.76/9.82 14000=0.89/4.11/12.8 15000=0.97/4.74/13.2 16000=1.08/6.09/27.4 17000=1.17/6.76/20.6 18000=1.27/18.3/136 20000=1.59/19.4/137 22000=2.52/706/1417 24000=152/756/1263 exit=0 t=77
firn-no-restore held=17000 wrong=0 failed=0 stale=0 slowest=682 4000=0.76/3.61/31.3 10000=0.63/3.61/10.6 12000=0.75/7.54/77.8 13000=0.75/7.28/110 14000=0.77/8.87/160 15000=1.04/85.7/682 16000=0.99/17.0/180 17000=0.96/8.27/67.4 18000=0.99/23.5/236 20000=1.09/11.9/165 22000=1.23/27.1/270 24000=1.30/82.6/356 exit=0 t=82
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=3750 2000=0.75/2.80/4.55 3000=0.88/4.28/9.99 4000=1.11/5.39/13.0 5000=1.94/14.4/41.9 7000=115/2078/3758 exit=0 t=33
cephfs held=300 wrong=0 failed=0 stale=0 slowest=2925 100=4.85/30.4/131 300=2.97/9.81/28.8 1000=4.11/19.7/80.5 2000=8.21/143/2925 exit=0 t=29
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1393 9600=1.23/852/1420 restore=18.3/14.1 files=3863/137/0 exit=0 t=28

baseline held=0 wrong=0 failed=0 stale=0 slowest=3095 2000=1.55/17.8/56.7 4000=1.40/13.1/62.7 5000=1.17/10.9/35.6 6000=1.37/14.9/75.1 7000=1.13/11.7/30.5 8000=1.38/166/932 9000=2.19/952/1802 10000d=349/2737/3213 11000d=859/2953/3437 12000=1.77/109/507 14000=1.69/459/1153 16000=219/1405/1869 restore=75.0/66.2 files=19407/593/0 exit=0 t=112
firn held=0 wrong=0 failed=0 stale=0 slowest=2041 4000=0.95/16.6/50.5 10000=1.03/44.0/235 12000=1.20/27.5/171 13000=1.04/11.9/102 14000=1.07/10.6/86.7 15000=1.86/280/1031 16000=1.23/10.3/145 17000=1.42/31.0/191 18000=2.03/371/2041 20000=2.52/602/878 22000=306/906/1820 24000=333/1164/2473 restore=80.8/66.5 files=19440/560/0 exit=0 t=129
moosefs held=17000 wrong=0 failed=0 stale=0 slowest=699 4000=0.70/2.73/5.71 10000=0.78/3.00/7.30 12000=0.80/3.24/8.08 13000=0.85/3.65/9.10 14000=0.91/4.19/13.6 15000=0.96/4.86/16.0 16000=1.03/5.25/23.6 17000=1.16/6.86/24.9 18000=1.26/25.7/265 20000=1.51/15.8/113 22000=1.73/66.4/513 24000=1.94/318/699 exit=0 t=77
firn-no-restore held=18000 wrong=0 failed=0 stale=0 slowest=1883 4000=0.83/3.92/20.9 10000=0.76/4.49/15.8 12000=0.87/6.19/77.4 13000=0.95/8.44/109 14000=1.12/18.0/289 15000=1.14/8.49/34.3 16000=1.35/28.2/235 17000=0.95/7.00/73.8 18000=1.05/7.58/29.6 20000=1.24/37.4/307 22000=2.09/348/1429 24000=4.73/463/1883 exit=0 t=84
moosefs-durable held=4000 wrong=0 failed=0 stale=0 slowest=4041 2000=0.97/4.02/7.35 3000=1.13/5.34/12.6 4000=1.47/8.02/23.0 5000=2.36/35.6/212 7000=247/1872/4042 exit=0 t=33
cephfs held=0 wrong=0 failed=0 stale=0 slowest=634 100=4.84/24.0/634 300=2.92/10.9/38.8 1000=4.12/20.1/64.1 2000=8.04/120/270 exit=0 t=27
firn-kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1475 12000=1.82/933/1820 restore=20.3/13.7 files=3865/135/0 exit=0 t=30
```

## Fourth measurement: steps of 30 s

2027-01-08, commit `9029962` against `872ef2c` and default MooseFS, all with the `campaign` of `9029962`. The commands are in
`docs/performance.md`. `old` is `872ef2c`, with `--blocked-readers 0 --archive-bandwidth 2100KiB --rate 3000,5000`: readers would have
made its restore four times as long. These are all the runs, in order. `t` is the run's seconds, and `steal` the CPU seconds
that the host took of 32 × `t`. A `one-directory` step is offered=achieved/mean of seconds 2 and 3/p99 in ms; the first line of each round is `872ef2c`'s.

```
one-directory passed=True 7000=7025/7030/7.8 10000=9977/9950/168.8 30000=15063/14556/675.2
old held=5000 wrong=0 failed=0 stale=0 slowest=30 3000=1.34/5.87/29.8 5000=1.61/7.82/27.2 restore=68.9/65.4 files=7779/221/0 exit=0 t=87 steal=1
moosefs held=27000 wrong=0 failed=0 stale=0 slowest=76 21000=0.72/2.86/8.95 24000=0.77/4.14/75.9 27000=0.83/4.08/23.8 exit=0 t=99 steal=2
firn held=22000 wrong=0 failed=0 stale=0 slowest=684 8000=0.56/3.76/34.6 14000=0.63/12.1/629 18000=0.73/39.3/684 22000=0.83/9.35/235 restore=139.5/111.1 files=7786/214/0 stat=0.49/4.25/19.4/153 create=1.62/10.7/50.6/166 rename=2.13/39.1/163/235 unlink=1.58/11.4/57.2/154 all=0.83/9.35/76.3/235 start_delay=0.06/0.42/2.61/15.8 exit=0 t=157 steal=5
kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=1170 14000=0.98/740/1170 restore=20.1/12.8 files=3832/168/0 exit=0 t=29 steal=0
no-restore held=14000 wrong=0 failed=0 stale=0 slowest=213 14000=0.56/7.78/213 exit=0 t=34 steal=1
one-directory passed=True 20000=20004/19948/3.7 30000=30002/29930/22.0 42000=41952/42052/53.5 55000=45987/47711/175.6 70000=52995/51428/193.9

one-directory passed=True 7000=6950/6939/62.7 10000=8583/7384/599.6 30000=8244/7220/775.6
old held=0 wrong=0 failed=0 stale=0 slowest=3423 3000=4.43/60.2/674 5000=9.76/665/3423 restore=74.2/65.1 files=7795/205/0 exit=0 t=99 steal=416
moosefs held=0 wrong=0 failed=0 stale=0 slowest=3905 21000d=5129/8765/11052 24000d=7725/8731/9951 27000d=1043/2579/4481 exit=0 t=109 steal=645
firn held=0 wrong=0 failed=0 stale=0 slowest=2871 8000=1.27/10.8/80.9 14000=4.56/644/1582 18000d=2333/3391/5762 22000d=3840/7933/9068 restore=143.1/111.1 files=7788/212/0 exit=0 t=166 steal=553
kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=828 14000=0.93/544/959 restore=18.1/12.8 files=3838/162/0 exit=0 t=26 steal=1
no-restore held=14000 wrong=0 failed=0 stale=0 slowest=357 14000=0.54/5.32/358 exit=0 t=34 steal=1
one-directory passed=True 20000=20034/19951/1.9 30000=29948/29940/11.9 42000=42062/41878/18.0 55000=55040/55093/64.0 70000=52668/51464/186.4

one-directory passed=True 7000=7030/7008/3.2 10000=10028/10052/8.8 30000=16325/15391/688.7
old held=0 wrong=0 failed=0 stale=0 slowest=3413 3000=3.61/48.0/277 5000=9.38/1091/3418 restore=70.7/65.4 files=7788/212/0 exit=0 t=91 steal=297
moosefs held=0 wrong=0 failed=0 stale=0 slowest=4788 21000d=4656/12237/13698 24000d=6033/16544/18403 27000d=7981/18028/19685 exit=0 t=116 steal=1084
firn held=0 wrong=0 failed=0 stale=0 slowest=4941 8000d=3168/5441/7155 14000d=6996/15557/17696 18000d=9636/16602/17976 22000d=10608/17087/18258 restore=145.6/110.8 files=7782/218/0 exit=0 t=170 steal=1365
kill killed=meta-0 held=0 wrong=0 failed=0 stale=0 slowest=2312 14000=257/1508/2558 restore=19.5/12.5 files=3839/161/0 exit=0 t=31 steal=85
no-restore held=0 wrong=0 failed=0 stale=0 slowest=3812 14000d=2030/4861/7494 exit=0 t=40 steal=272
one-directory passed=True 20000=19937/19951/9.9 30000=29903/29944/36.0 42000=36486/35339/205.8 55000=38013/37325/209.9 70000=38995/37930/205.8
```

- Only the first round was undisturbed. Each system held its ladder's top step there, so no limit was found and no ratio to `872ef2c` follows.
- Firn's p50 stays under 1 ms up to 22,000/s. Its misses come with calls of 0.2 to 0.7 s, which also occur without a restore or
  steal time. `request-path.md` saw similar stalls; these were not traced. They are the next thing to remove.
- The short restores of the `kill` runs reached only 64 to 71% of the limit.
- Not measured: tag `baseline`, `--protected-levels 0`, the standard dataset, durable MooseFS, CephFS, and `872ef2c` on the ordinary programs.

Just before, at `dc8a7c6`: one MooseFS run in steps of 3 s to choose its ladder (16 s of steal time), and the restore alone (31, 17 and 7 s).

```
moosefs held=0 wrong=0 failed=0 stale=0 slowest=781 18000=0.80/3.15/12.8 21000=0.85/4.29/21.2 24000=1.08/6.57/39.7 27000=1.26/16.7/141 30000=12.0/436/777 36000=182/657/1059 exit=0
alone held=0 wrong=0 failed=0 stale=0 slowest=15 100=2.83/11.1/15.2 restore=26.4/25.4 files=7938/62/0 exit=0
alone held=0 wrong=0 failed=0 stale=0 slowest=12 100=2.45/9.28/12.6 restore=28.4/26.0 files=7935/65/0 exit=0
alone held=0 wrong=0 failed=0 stale=0 slowest=13 100=2.14/9.00/13.4 restore=29.0/25.5 files=7933/67/0 exit=0
```

### Ordinary programs

Commit `bc8f3f8`. Each line is the figure, Firn's three runs and MooseFS's. Steal time was 28, 4 and 3 s in Firn's runs of 73 s, and 3, 26 and 21 s in MooseFS's of 102 s.

```
clone 150 s|0.548 0.551 0.557|0.679 0.756 0.686
clone 1500 s|3.63 3.47 3.69|4.83 5.21 4.96
import numpy s|0.298 0.293 0.304|0.304 0.352 0.326
import xarray s|1.26 1.29 1.43|1.28 1.61 1.57
make 30 s|0.468 0.459 0.488|1.1 1.19 1.16
make 300 s|3.37 3.37 3.35|9.04 10.4 9.82
ncks 8 s|0.293 0.246 0.274|0.355 0.438 0.409
ncks 80 s|1.63 1.52 1.56|3.35 3.93 3.57
untar 200 /s|334 369 353|375 347 357
untar 2000 /s|347 373 359|373 342 354
user untar 200 /s|585 631 593|340 368 369
user untar 2000 /s|605 647 654|381 362 366
ls -lR 200 /s|7200 7263 8191|3934 4013 3805
ls -lR 2000 /s|13382 14590 14114|4247 3573 3889
find 200 /s|19535 17434 18560|26534 24390 27960
find 2000 /s|88025 93078 79942|76187 70535 78838
du 200 /s|13065 8783 9859|8323 8979 8391
du 2000 /s|32018 33094 31778|9993 9166 13039
read 8 KiB 200 /s|1541 1822 1400|962 956 1010
read 8 KiB 2000 /s|1478 1632 1620|1047 907 1073
rm -rf 200 /s|1277 1334 1177|3015 2713 2634
rm -rf 2000 /s|1341 1643 1543|3017 2841 2993
create x32 /s|11222 22366 25592|20145 17612 17272
stat x32 /s|182478 237584 229268|43655 38552 38590
unlink x32 /s|15421 25244 26139|21841 14625 17010
create x128 /s|33445 48094 53193|21974 19243 18620
stat x128 /s|180290 235553 254914|44228 40101 38411
unlink x128 /s|29868 49228 48940|21515 21196 20477
write 4k x1 2 MiB/s|54.1 55.6 34.5|42.6 35.1 37
write 4k x1 16 MiB/s|55.7 69.9 63.2|41.5 40.8 40.3
read 4k x1 2 MiB/s|39.2 54.1 222|333 333 333
read 4k x1 16 MiB/s|571 500 235|500 410 432
randwrite 4k x1 2 MiB/s|55.6 55.6 62.5|20.2 19.4 22.2
randwrite 4k x1 16 MiB/s|59.5 56.3 68.7|25.7 23.5 23
randread 4k x1 2 MiB/s|11.2 12.6 13.2|11.2 10.9 10.3
randread 4k x1 16 MiB/s|16.4 15.6 18|11.6 11.4 10.6
write 1M x1 512 MiB/s|499 464 498|354 359 375
read 1M x1 512 MiB/s|823 839 895|269 634 568
write 1M x4 64 MiB/s|405 413 408|354 390 362
write 1M x4 512 MiB/s|612 549 582|281 273 321
read 1M x4 64 MiB/s|1333 1524 1488|790 1422 1255
read 1M x4 512 MiB/s|2306 2090 1939|732 1103 1724
```

## Fifth measurement: the standard dataset on a disturbed host

2027-01-08, commit `1c65932` (`firn`) against `872ef2c` (`old`), `307c98b` (`baseline`), `0176881` (`cost-before`) and default MooseFS,
all with the `campaign` of `1c65932`. The commands are in `docs/performance.md` of commit `11d5863`. These are all the runs, in order; the third round of
`baseline` did not fit in the time. Each exited with 0 and had no wrong, stale or failed call. A line without `held` held nothing.

- `sN` is the step's steal time in CPU seconds, of 960 in a step of 30 s. `t` is the run's seconds.
- `old` and `baseline` have 8,000 files, 256 MiB, volumes of 16 MiB and no readers. Their `kill` runs have two steps of 5 s, with the kill in
  the second; the first is the p99 with a restore. Their later ladders repeat only the rate that was held before.
- `cost` runs have no restore and steps of 6 s. They add the achieved rate and the CPU time for each operation of metadata servers + mounts.
- The `readers` runs of one round ran at once, as did the last six. `mounts` counts volume mounts; `reads` is count/slowest in seconds.
- A `one-directory` step is offered=achieved/p99 in ms. `firn-small` ran later on another machine, on the dataset of `old` with 16 readers.

```
firn slowest=3174 restore=222.9/144.7 files=19433/567/0 8000=1.69/443/2610/s99 14700=2.35/702/1844/s87 18400d=3.11/3399/4507/s88 23000d=5128/9059/10864/s134 28800d=6410/12995/14466/s113 t=290
firn-no-restore held=14700 slowest=235 14700=0.78/7.69/236/s9 t=38
firn-kill killed=meta-0 slowest=1238 restore=16.1/9.9 files=3835/165/0 14700=1.36/682/1239/s2 t=24
moosefs slowest=1319 20600=1.38/297/1440/s84 t=48
cost-firn slowest=1100 14700=1.20/25.6/204/s9,14628/s,930+529us 60000d=1635/3645/4083/s4,27169/s,565+281us t=18
cost-before slowest=1282 14700=1.32/26.4/167/s14,14647/s,854+522us 60000d=2106/4822/5313/s32,17325/s,729+418us t=19
one-directory passed=True 30000=22188/288.2 42000=40921/123.0 55000=45589/209.9 70000=52251/197.8 s4
firn-readers0 slowest=47 restore=29.2/25.6 files=7978/22/0 mounts=18 reads=0/0 s50 t=49
old-readers0 slowest=55 restore=30.5/25.8 files=7986/14/0 mounts=20 reads=0/0 s34 t=53
baseline-readers0 slowest=45 restore=28.9/26.1 files=7976/24/0 mounts=20 reads=0/0 s32 t=54
firn-readers16 slowest=47 restore=38.5/25.5 files=7974/26/0 mounts=27 reads=750/18 s51 t=60
old slowest=5499 restore=101.6/95.8 files=7793/207/0 8000=71.0/1617/5692/s34 5100=1.76/10.5/231/s2 6400=1.99/23.3/491/s2 t=116
old-kill killed=meta-0 slowest=1399 restore=13.7/11.2 files=3874/126/0 4080=1.41/7.95/31.2/s0 4080=1.96/902/1399/s0 t=22
old-no-restore slowest=31 4080=1.26/6.62/30.7/s0 t=10
baseline held=5100 slowest=1614 restore=100.3/95.8 files=7791/209/0 8000=1.81/37.0/1614/s1 5100=1.50/7.60/32.9/s1 6400=1.63/30.1/1549/s1 t=113
baseline-kill killed=meta-0 slowest=2331 restore=13.5/11.3 files=3869/131/0 4080=1.67/13.0/74.3/s1 4080=5.29/1421/2331/s1 t=23
baseline-no-restore slowest=42 4080=1.22/6.78/41.7/s0 t=9

firn slowest=2547 restore=182.0/145.5 files=19437/563/0 8000=1.18/10.0/43.5/s50 14700=1.22/418/2555/s30 18400=1.02/252/1353/s8 23000=2.25/646/1319/s28 28800d=2548/3323/4453/s14 t=236
firn-no-restore slowest=717 14700=0.64/37.9/717/s2 t=36
firn-kill killed=meta-0 slowest=1116 restore=16.9/9.9 files=3822/178/0 14700=0.95/671/1117/s0 t=24
moosefs held=28800 slowest=997 20600=0.58/2.31/13.3/s0 25800=0.73/4.96/92.1/s1 28800=0.84/5.27/45.8/s1 32200=1.12/32.3/434/s3 36000=1.65/509/997/s2 t=167
cost-before slowest=1328 14700=0.88/16.4/242/s4,14783/s,926+530us 60000d=1601/3473/4061/s4,28340/s,557+268us t=17
cost-firn slowest=1261 14700=0.81/6.11/53.2/s3,14612/s,964+538us 60000d=1570/3465/4072/s2,28127/s,544+271us t=17
one-directory passed=True 30000=30007/4.9 42000=41917/78.0 55000=50931/186.4 70000=51013/190.1 s0
firn-readers0 slowest=21 restore=27.9/25.8 files=7980/20/0 mounts=18 reads=0/0 s0 t=44
baseline-readers0 slowest=28 restore=27.7/25.8 files=7979/21/0 mounts=19 reads=0/0 s1 t=46
old-readers0 slowest=22 restore=31.3/25.8 files=7977/23/0 mounts=19 reads=0/0 s1 t=50
firn-readers16 slowest=23 restore=37.6/25.8 files=7971/29/0 mounts=30 reads=737/14 s1 t=54
old held=5100 slowest=3988 restore=103.6/96.1 files=7789/211/0 8000=2.51/27.5/275/s0 5100=1.65/8.49/48.8/s1 6400=2.25/289/3988/s0 t=118
old-kill killed=meta-0 slowest=1384 restore=13.8/11.3 files=3873/127/0 4080=1.45/7.27/27.8/s0 4080=2.03/907/1384/s0 t=22
old-no-restore slowest=42 4080=1.42/7.88/41.7/s0 t=10
baseline held=5100 slowest=277 restore=73.9/63.1 files=7793/207/0 8000=1.66/13.6/277/s0 5100=1.25/6.33/63.1/s0 t=86
baseline-kill killed=meta-0 slowest=1565 restore=16.4/11.4 files=3874/126/0 4080=1.16/7.24/43.9/s0 4080=1.89/1004/1565/s0 t=24
baseline-no-restore slowest=30 4080=1.19/5.92/30.1/s0 t=9

firn slowest=5396 restore=174.7/145.2 files=19454/546/0 8000=2.74/655/2679/s167 14700d=1183/3627/5005/s173 18400d=8312/12791/13891/s237 23000d=762/12507/14264/s200 28800d=13630/25287/27675/s406 t=235
firn-no-restore slowest=3571 14700d=4724/10857/12775/s282 t=44
firn-kill killed=meta-0 slowest=1814 restore=15.0/10.4 files=3832/168/0 14700d=4.58/2193/3041/s46 t=26
moosefs slowest=5341 28800d=4317/9851/12051/s202 t=70
cost-firn slowest=1325 14700=2.79/222/670/s30,14513/s,803+507us 60000d=2518/4819/5159/s30,17754/s,721+415us t=18
cost-before slowest=1363 14700=1.11/10.6/96.6/s9,14688/s,894+531us 60000d=1817/4266/4764/s18,21936/s,654+338us t=17
one-directory passed=True 30000=29998/50.4 42000=39924/197.8 55000=37812/218.4 70000=40543/214.1 s2
firn-readers0 slowest=36 restore=28.0/25.5 files=7980/20/0 mounts=18 reads=0/0 s1 t=49
old-readers0 slowest=25 restore=28.3/25.8 files=7986/14/0 mounts=18 reads=0/0 s1 t=50
baseline-readers0 slowest=25 restore=28.8/25.8 files=7975/25/0 mounts=19 reads=0/0 s4 t=51
firn-readers16 slowest=19 restore=34.8/25.8 files=7970/30/0 mounts=26 reads=436/17 s5 t=56
old held=5100 slowest=4237 restore=66.8/62.9 files=7779/221/0 8000=25.7/1091/4402/s3 5100=1.55/8.64/123/s0 t=81
old-kill killed=meta-0 slowest=1748 restore=13.5/10.9 files=3877/123/0 4080=1.62/8.70/36.5/s0 4080=2.68/1012/1748/s0 t=22
old-no-restore slowest=51 4080=1.65/8.90/51.3/s0 t=10

baseline-readers16 slowest=27 restore=173.7/25.6 files=7857/143/0 mounts=401 reads=2536/8 s4 t=200
baseline-readers16 slowest=29 restore=173.8/24.7 files=7852/148/0 mounts=391 reads=2561/7 s4 t=201
old-readers16 slowest=27 restore=197.5/25.7 files=7837/163/0 mounts=476 reads=2799/7 s5 t=222
old-readers16 slowest=18 restore=198.0/25.3 files=7852/148/0 mounts=480 reads=3437/7 s6 t=223
old-readers16 slowest=23 restore=207.0/25.2 files=7822/178/0 mounts=506 reads=2640/10 s6 t=232
baseline-readers16 slowest=24 restore=226.6/25.7 files=7826/174/0 mounts=555 reads=2919/7 s6 t=253

firn-small slowest=10197 restore=107.1/81.9 files=7781/219/0 8000d=12551/23830/26788/s544 14700d=13859/26901/29368/s532 18400d=12802/25904/28789/s497 t=149
```

- Firn held no rate with the restore, and no ladder was free of steal time. The fourth measurement held 22,000/s once, with a quarter of the
  bytes and a quiet host. Host, dataset and code are not separated, so a regression is not excluded.
- The stalls remain: 0.7 s at 14,700/s with 0.2% steal time and no restore, and 1.4 s at 18,400/s with 0.8%.
- Steal time was mostly high while Firn or MooseFS was under heavy load, and low during the older builds' light loads. Whether the load
  provokes it was not tested. Firn uses 1.5 ms of CPU time for each operation at 14,700/s, which is 22 cores, polling included.
- **The cost of the new features is not settled** against its limit of 3%. In the one pair with little steal time (1 to 2%), saturation fell by
  0.8%, and the metadata servers' CPU time for each operation rose by 4.1% at 14,700/s and fell by 2.3% at saturation. The other pairs
  differ in saturation by +57% and -19%, following their steal time. The comparison includes all changes since `0176881`: undelete, quotas,
  path lookup, backups and repacking, but also those to polling, routing and the page cache.
- A mistake of method: every ladder ran to its end whatever the steal time, which left no time for more runs.

### Ordinary programs

Each line is one run of `applications`, `tools`, `small-io` and `streaming`, each with its steal time and then its figures in the order of
`bench/compare`. The disturbed first round was slow, so MooseFS got two runs and the older builds one.

```
firn |s24 0.743 4.34 0.41 1.86 0.665 6.29 0.638 4.01 |s33 100 2697 8240 3639 1436 161 311 104 5416 24240 16664 671 179 371 |s12 20.4 154 24.1 4.9 24.8 225 27.8 5.56 |s50 212 392 139 627 228 724 t=97
moosefs |s115 1.19 8.26 0.539 2.79 2.56 19.3 0.525 4.28 |s8 273 3657 12452 5853 692 268 2003 245 3062 42361 8229 730 274 2272 |s6 29.9 250 12.5 7.87 20.1 372 16.3 8.98 |s74 153 378 125 660 90.4 295 t=127
old |s128 2.08 14.7 0.79 3.14 2.74 19.4 0.859 6.81 |s14 149 3228 2475 2062 1391 247 483 134 2101 21837 2534 418 372 1021 |s0 60.6 105 66.7 5.15 76.2 112 72.1 7.92 |s1 441 900 395 1455 570 1778 t=123
baseline |s86 1.1 6.44 0.409 3.9 2.59 15.5 0.984 11.2 |s2 160 3853 2684 2417 998 213 718 178 6052 19347 9371 1293 269 795 |s0 74.1 200 62.5 4.94 61.3 308 48.6 7.38 |s0 274 723 252 587 258 713 t=107
firn |s0 0.501 3.41 0.277 1.33 0.417 3.33 0.246 1.4 |s0 419 5016 10441 5769 1917 705 1176 398 13556 67516 30117 1729 691 1278 |s0 42.6 182 51.3 13.1 81.2 552 54.4 15.4 |s0 507 981 388 1333 540 2393 t=58
moosefs |s1 0.749 5.38 0.363 1.64 1.12 9.95 0.394 3.58 |s0 340 3426 15468 6160 931 340 2295 326 3924 58522 12647 994 357 2838 |s0 40.8 333 19.4 10.5 41 485 23.6 10.5 |s0 357 627 294 1524 318 1403 t=81
firn |s0 0.598 3.73 0.333 1.38 0.436 3.36 0.242 1.46 |s0 335 4256 10697 6116 1913 606 1010 349 15087 70437 31505 1661 682 1386 |s0 48.8 182 48.8 10 61.8 552 54.4 16.6 |s0 456 892 395 1524 472 2349 t=60
```

## The cost of 0.3.0

Commit 3a323a2 against 0.2.0, in three alternating runs each on a virtual machine with 32 AMD EPYC cores. The main job is
`bench/campaign --no-restore --rate 8000 --duration 15s --files 2000 --bytes 33554432`. The other rows are from `bench/time_calls.py`: one
thread, for 3 s or 1 GiB; writes include a final `fsync`. A shared file is also open for writing on the other mount.

**0.3.0 misses the main job's p99 of 10 ms at this rate, and 0.2.0 holds it.** The host had other tenants: the virtual CPUs waited
for 0.2 to 10 s in total in a run of 0.2.0, and for 6 to 32 s in one of 0.3.0.

| Work | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Main job without a restore at 8,000/s, p50 in ms | 0.54, 0.57, 0.73 | 2.56, 2.68, 3.34 |
| The same, p99 in ms | 2.52, 2.92, 4.60 | 58.4, 142, 166 |
| Create and close, calls/s | 1,488, 1,565, 1,875 | 858, 890, 959 |
| `stat` of one path, calls/s | 18,921, 20,754, 21,256 | 17,716, 17,931, 19,153 |
| Writes of 1 MiB, MiB/s | 486, 503, 534 | 485, 495, 540 |
| Reads of 1 MiB on the other mount, MiB/s | 1,252, 1,261, 1,450 | 1,198, 1,268, 1,275 |
| Writes of 4 KiB, calls/s | 24,394, 28,026, 28,232 | 22,211, 23,444, 24,739 |
| Appends of 1,000 bytes, calls/s | 28,394, 30,952, 31,218 | 12,996, 15,761, 16,311 |
| Writes of 4 KiB to a shared file, calls/s | 12,041, 12,066, 12,549 | 473, 538, 547 |
| Writes of 1 MiB to a shared file, MiB/s | 466, 499, 553 | 67, 79, 84 |

## Sixth measurement: 0.4.0 against 0.3.0

2027-01-10, `f4b30d3` (0.4.0) against `11d5863` (0.3.0), each with its own `campaign`, on 32 AMD EPYC cores with Linux 6.18.44. The commands are in
`docs/performance.md`; `11d5863` had `--initial-rate 4000`. These are all the runs, in order. The dataset is smaller than the standard one, and the search
shorter, to fit six runs into 25 minutes.

- The median held rate rose from 6,195 to 7,568/s, which is 0.26 times MooseFS's 29,000/s against a goal of 2. The ranges overlap.
- The run that held only 4,500/s waited 74 s for the host's CPUs, the others 1.8 to 7.5 s. Its search failed at 6,364 and 5,351/s, so it never tried to hold more.
- The two searches visit different rates, which is a weakness of the method. 0.3.0 passed 4 s at 8,000/s twice and failed both holds; 0.4.0 was never offered
  8,000/s, and missed 9,000/s with a p99 of 15.3 and 12.7 ms in its quiet runs. Its limit is probably between 7,568 and 9,000/s.
- The limit is latency, not the total CPU time: 47 to 48% of the machine is idle at 7,568/s.
- 0.2.0 was not run again. Its p99 of 2.5 to 4.6 ms at 8,000/s in the previous section had no restore and another dataset; nothing here shows that 0.4.0 has regained it.
- The restore took 133 to 184 s against 131 to 161 s, with limits of 115 to 117 s. The cause of the 184 s was not examined.

Further runs on the same kind of machine on the same day, one each:

| System | Held, operations/s | Wait for CPUs, s |
| --- | --- | --- |
| MooseFS, 4 mounts, a search and holds of 30 s | 26,966 | 2.7 |
| MooseFS, 32 mounts, the same | 29,344 | 6.0 |
| The first version, `307c98b`, with a restore of 8,000 files and 1 GiB | 5,657 (p50 1.44 ms, p99 7.36 ms) | 3.1 |

In Firn's lines the first four steps took 4 s and the later ones 30 s. The indented lines are the costs for each operation in the last step; the list of RPCs is truncated.
The times of a run of `f4b30d3` include its MooseFS run. `cpu_wait_s` is the total time that the virtual CPUs waited for the host's.

```text
11d5863 run 1: wall_s=156.881 host_cpu_s=2034.89 cpu_wait_s=7.52
firn held=5920 wrong=0 failed=0 stale=0 slowest=733 4000=1.22/6.59/24.2 8000=1.92/11.3/96.3 5657=1.29/5.38/12.7 6727=1.56/6.37/16.2 6727=1.68/17.6/733 5920=1.54/7.06/55.0 restore=144.0/114.9 files=7798/202/0 stat=1.04/4.31/8.88/34.9 create=2.61/7.69/16.9/35.3 rename=3.66/10.6/24.8/55.0 unlink=2.42/7.09/18.3/37.9 all=1.54/7.06/15.7/55.0 start_delay=0.06/0.20/0.86/7.72 exit=0

f4b30d3 run 1: wall_s=245.621 host_cpu_s=1694.5 cpu_wait_s=74.04
firn held=4500 wrong=0 failed=0 stale=0 slowest=1735 9000=12.0/1065/1736 4500=1.46/8.10/23.9 6364=2.67/18.3/77.6 5351=1.90/11.6/81.9 4500=1.13/5.81/23.2 restore=152.8/114.5 files=7853/147/0 stat=0.74/3.50/6.26/23.2 create=1.89/6.27/9.49/19.0 rename=2.51/8.19/13.5/22.9 unlink=1.80/5.92/8.52/16.5 all=1.13/5.81/9.42/23.2 start_delay=0.05/0.51/1.92/6.21 exit=0
 FUSE requests 7.27: GETATTR 2.19 GETXATTR 2.06 LOOKUP 1.88 FORGET 0.39 FLUSH 0.16 RELEASE 0.14 CREATE 0.14 RENAME 0.14 UNLINK 0.12 BATCH_FORGET 0.05
 RPCs 2.34: Lookup 1.14 Mutate 0.40 GetInode 0.20 FollowHistory 0.18 Poll 0.09 Prepare 0.08 FinishIntent 0.08 ExchangeUsage 0.03 GetClusterMap 0.03
 us in the server for each RPC: FinishIntent 616 FollowHistory 49309 GetInode 22 Lookup 25 Mutate 785 Poll 75535 Prepare 756
 CPU us 2674: meta 1381 mount 1027 caller 164 data 60 archive 27 mover 15
 context switches 18.5: caller 7.7 mount 5.1 meta 4.5 data 0.9 archive 0.2 mover 0.1
 machine us 7092: idle 4341 busy 2704 steal 47
moosefs held=29000 wrong=0 failed=0 stale=0 slowest=118 26000=0.74/3.40/23.1 29000=0.86/8.10/118 exit=0

11d5863 run 2: wall_s=173.257 host_cpu_s=2204.97 cpu_wait_s=5.51
firn held=7040 wrong=0 failed=0 stale=0 slowest=3343 4000=1.18/6.17/19.8 8000=1.85/8.08/19.2 16000d=825/1462/3957 11314=4.85/112/473 8000=2.43/325/2677 7040=1.92/9.56/62.4 restore=160.9/115.7 files=7806/194/0 stat=1.26/5.04/12.5/53.5 create=3.07/10.8/24.9/55.1 rename=4.40/15.8/37.4/62.4 unlink=2.83/10.5/29.9/52.8 all=1.92/9.56/24.4/62.4 start_delay=0.06/0.25/1.55/6.63 exit=0

f4b30d3 run 2: wall_s=226.578 host_cpu_s=1831.27 cpu_wait_s=6.49
firn held=7568 wrong=0 failed=0 stale=0 slowest=114 9000=1.61/15.3/114 4500=0.92/4.44/12.5 6364=1.36/7.69/76.9 7568=1.53/7.85/66.2 7568=1.55/7.44/75.7 restore=133.4/117.0 files=7851/149/0 stat=1.04/4.86/15.5/73.9 create=2.46/8.07/27.5/75.7 rename=3.40/10.9/33.0/66.7 unlink=2.25/7.58/20.2/56.4 all=1.55/7.44/20.9/75.7 start_delay=0.06/0.43/1.38/6.68 exit=0
 FUSE requests 6.89: GETATTR 2.22 GETXATTR 1.96 LOOKUP 1.71 FORGET 0.22 FLUSH 0.15 RELEASE 0.14 CREATE 0.14 RENAME 0.14 UNLINK 0.12 BATCH_FORGET 0.08
 RPCs 2.20: Lookup 1.13 Mutate 0.40 GetInode 0.19 FollowHistory 0.11 Poll 0.10 FinishIntent 0.08 Prepare 0.08 ExchangeUsage 0.02 GetClusterMap 0.02
 us in the server for each RPC: FinishIntent 554 FollowHistory 47793 GetInode 17 Lookup 19 Mutate 674 Poll 43355 Prepare 649
 CPU us 2157: meta 1119 mount 786 caller 194 data 35 archive 14 mover 9
 context switches 14.3: caller 7.7 mount 3.4 meta 2.6 data 0.5 archive 0.1 mover 0.1
 machine us 4189: busy 2220 idle 1962 steal 7
moosefs held=29000 wrong=0 failed=0 stale=0 slowest=151 26000=0.77/3.72/31.3 29000=0.81/6.07/151 exit=0

11d5863 run 3: wall_s=143.498 host_cpu_s=2870.2 cpu_wait_s=1.79
firn held=6195 wrong=0 failed=0 stale=0 slowest=2707 4000=1.27/6.26/13.6 8000=2.04/8.38/20.5 16000=497/1492/2765 11314=3.55/43.6/337 8000=1.87/10.7/185 7040=1.63/37.3/517 6195=1.47/6.76/117 restore=130.7/115.7 files=7787/213/0 stat=0.99/3.83/8.16/103 create=2.49/7.29/36.0/113 rename=3.53/10.2/45.7/117 unlink=2.31/6.78/22.9/97.4 all=1.47/6.76/17.9/117 start_delay=0.05/0.18/0.73/6.18 exit=0

f4b30d3 run 3: wall_s=276.302 host_cpu_s=1881.46 cpu_wait_s=7.1
firn held=7568 wrong=0 failed=0 stale=0 slowest=59 9000=1.52/12.7/59.3 4500=0.88/5.86/21.6 6364=1.29/5.83/19.6 7568=1.42/6.31/16.5 7568=1.37/5.68/25.5 restore=183.7/116.4 files=7858/142/0 stat=0.93/3.58/6.44/18.6 create=2.18/5.99/9.76/18.6 rename=3.00/7.95/12.0/25.5 unlink=1.99/5.58/8.98/18.6 all=1.37/5.68/9.36/25.5 start_delay=0.05/0.36/1.27/8.01 exit=0
 FUSE requests 6.90: GETATTR 2.22 GETXATTR 1.96 LOOKUP 1.71 FORGET 0.23 FLUSH 0.15 RELEASE 0.14 CREATE 0.14 RENAME 0.14 UNLINK 0.12 BATCH_FORGET 0.07
 RPCs 2.19: Lookup 1.14 Mutate 0.40 GetInode 0.19 FollowHistory 0.11 Poll 0.10 FinishIntent 0.07 Prepare 0.07 ExchangeUsage 0.02 GetClusterMap 0.02
 us in the server for each RPC: FinishIntent 496 FollowHistory 47230 GetInode 15 Lookup 18 Mutate 587 Poll 43728 Prepare 580
 CPU us 2097: meta 1100 mount 763 caller 183 data 31 archive 12 mover 8
 context switches 15.2: caller 7.6 mount 3.9 meta 3.0 data 0.4 archive 0.1 mover 0.1
 machine us 4158: busy 2141 idle 2016 steal 1
moosefs held=26000 wrong=0 failed=0 stale=0 slowest=169 26000=0.87/4.55/39.1 29000=0.93/11.3/185 exit=0
```

## The standard size with 0.4.0

2027-01-10, `959ae16` (`new`) against `11d5863` (`old`) and default MooseFS (`mfs`), all with the `campaign` of `959ae16`, on 32 AMD EPYC cores with Linux 6.18.
The commands are in `docs/performance.md`. `old` had `--bytes 2560MiB` and two steps, at the same bandwidth. Steps took 30 s, and each run had a random seed.
These are all the runs, in order. None had a wrong or stale answer or a failed call. `959ae16` precedes the classes and the last fixes of 0.4.0.

| Held, operations/s | 4 mounts | 32 mounts |
| --- | --- | --- |
| `959ae16` | 15,000; 13,000; none | 8,000; 8,000; 8,000 |
| `11d5863` | 4,000; none; 6,000 | 1,500; none; none |
| MooseFS | 26,000; 29,000; 29,000 | 6,000; 29,000; 29,000 |

- **With 4 mounts, stalls decide the p99, and their cause is unknown.** The p50 stays at 1.0 to 1.3 ms at every rate, while the slowest call of a step takes 76 to 949 ms on a quiet host.
  With 32 mounts it stays under 100 ms. Renames have the longest tail, which fits a queue at a mount's rename lock. Trace one of these stalls before any redesign.
- The first step missed in all runs with 4 mounts, and in one with 32. It has cold caches and follows the release of the dataset; I did not separate the two.
- MooseFS was not offered more than 29,000/s, so the ratios of 0.45 and 0.28 are upper bounds. The first version, `307c98b`, was not run again; it held 5,657/s above.

`cpu_wait_s` is the time that the virtual CPUs waited for the host's during the three lines below it. `steal` is each step's steal time in us for each operation; where it has fewer values than steps, the others printed none.

```text
11d5863 run 1: wall_s=498 cpu_wait_s=1501
old-4 held=4000 slowest=122 4000=1.48/7.02/27.2 6000=2.18/14.6/122 restore=89.7/64.0 steal=19,73
old-32 held=1500 slowest=166 1500=2.49/9.47/41.4 2500=2.97/20.4/166 restore=96.0/64.0 steal=34,35
mfs-32 held=6000 slowest=7649 6000=0.74/2.34/5.68 14000=7.34/50.1/262 22000d=399/1522/7444 26000d=2576/5524/10718 29000d=2785/7531/11664 steal=1,645,531,502,481
959ae16 run 1: wall_s=606 cpu_wait_s=414
new-4 held=15000 slowest=387 8000=1.31/14.0/238 11000=1.12/7.40/79.5 13000=1.15/10.1/334 15000=1.09/9.67/387 restore=154.2/102.6 stat=0.66/5.43/30.7/168 create=1.81/11.5/91.3/171 rename=2.45/27.4/319/387 unlink=1.66/11.7/104/172 steal=50,8,7,2
new-32 held=8000 slowest=78 4000=1.86/7.01/18.6 6000=1.60/5.99/14.5 8000=1.76/6.82/35.9 10000=2.17/11.3/78.4 restore=131.4/102.2 stat=1.25/4.64/7.20/19.5 create=2.53/7.30/14.4/30.3 rename=3.44/9.88/17.2/35.9 unlink=2.37/7.27/13.3/19.3 steal=2,1,2,2
mfs-4 held=26000 slowest=1223 6000=0.61/2.19/6.55 14000=0.61/2.27/19.0 22000=0.76/3.75/21.7 26000=0.86/6.15/108 29000=1.63/336/1354 steal=4,2,3,3,37
11d5863 run 2: wall_s=434 cpu_wait_s=480
old-4 held=0 slowest=3063 4000=3.93/507/2803 6000=5.05/723/3098 restore=100.2/64.7 steal=1213,668
old-32 held=0 slowest=246 1500=3.32/36.7/118 2500=5.75/67.1/246 restore=92.5/64.4 steal=1108,921
mfs-32 held=29000 slowest=34 22000=1.07/7.76/33.8 26000=1.30/5.61/20.9 29000=1.47/6.10/24.6 steal=10
959ae16 run 2: wall_s=493 cpu_wait_s=10.8
new-4 held=13000 slowest=949 8000=1.03/15.9/92.7 11000=1.00/6.63/76.1 13000=1.03/8.16/119 15000=1.33/57.6/949 restore=130.4/101.8 stat=0.64/4.63/19.9/64.1 create=1.74/9.48/37.8/76.7 rename=2.35/17.1/75.8/119 unlink=1.59/9.09/31.7/75.4 steal=1,1,1,6
new-32 held=8000 slowest=92 4000=2.03/16.3/92.4 6000=1.76/6.74/18.5 8000=1.78/7.02/29.1 10000=2.34/14.4/72.9 restore=131.4/102.3 stat=1.27/4.63/6.93/16.9 create=2.57/7.46/11.8/25.1 rename=3.51/9.86/15.3/25.3 unlink=2.42/7.40/12.3/29.1 steal=4,2,2,4
mfs-4 held=29000 slowest=79 22000=0.67/3.09/16.6 26000=0.75/5.25/80.0 29000=0.81/4.75/28.6 steal=1
11d5863 run 3: wall_s=380 cpu_wait_s=8.9
old-4 held=6000 slowest=128 4000=1.26/6.30/26.7 6000=1.72/9.00/128 restore=81.0/64.3 steal=2,3
old-32 held=0 slowest=68 1500=2.44/10.3/61.2 2500=2.60/13.7/68.2 restore=77.9/64.6 steal=7,50
mfs-32 held=29000 slowest=24 22000=1.32/5.98/24.4 26000=1.75/7.40/21.0 29000=1.89/7.53/22.5 steal=1
959ae16 run 3: wall_s=502 cpu_wait_s=14.5
new-4 held=0 slowest=881 8000=1.14/12.3/81.7 11000=1.21/29.0/355 13000=1.13/11.1/227 15000=1.22/20.2/881 restore=135.1/102.1 steal=6,12,4,4
new-32 held=8000 slowest=61 4000=1.89/7.25/15.6 6000=1.70/6.51/19.8 8000=1.72/6.61/23.1 10000=2.07/11.1/60.9 restore=130.5/102.6 stat=1.21/4.60/6.99/19.0 create=2.49/6.92/10.5/17.0 rename=3.38/9.00/13.8/22.1 unlink=2.31/6.76/10.6/23.1 steal=2,2,2,1
mfs-4 held=29000 slowest=92 22000=0.62/2.60/13.9 26000=0.73/4.68/91.6 29000=0.82/4.92/34.5 steal=1
```

Earlier that day, `86f512a` ran three steps at the standard size, with the bandwidth that `campaign` derives for 90 s. The host disturbed all runs with 4 mounts.

```text
cpu_wait_s=51 mfs-4 held=0 26000=1.07/31.0/873 29000=1.12/42.4/822 steal=38,15
cpu_wait_s=475 new-4 held=0 12000d=1095/2824/5533 14000d=2720/4471/7633 16000d=3090/6930/9653 restore=122.9/98.7 steal=457,421,388
cpu_wait_s=1.0 mfs-durable-4 held=4500 3500=1.98/4038/7685 4500=1.53/8.55/29.7 steal=1,1
cpu_wait_s=250 new-4 held=0 12000=1.84/61.8/785 14000=3.66/655/1349 16000=57.3/1158/2243 restore=129.7/98.2 steal=168,215,177
cpu_wait_s=11 new-32 held=0 8000=2.20/15.3/73.4 10000=2.40/13.3/67.1 12000=3.41/27.6/240 restore=137.1/97.8 steal=4,2,3
cpu_wait_s=106 new-4 held=0 12000=1.77/63.5/889 14000=1.52/22.6/722 16000=1.67/50.3/713 restore=124.6/97.9 steal=158,58,50
```

One run of `48c7dd0`, which has the classes, with `--seed 7 --zipf-exponent 1.2 --max-depth 12 --archive-bandwidth 6MiB`:

```text
cpu_wait_s=3.0 new-4 held=8000 wrong=0 failed=0 8000=1.11/6.45/70.9 11000=1.19/10.7/285 13000=1.19/17.3/318 restore=112.0/84.6 steal=2,4,2
```
