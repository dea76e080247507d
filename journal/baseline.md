# The baseline

Tag `baseline`, commit `307c98b6a6c2`: the first version that ran the main job at its standard size. Later versions are
measured against it. 2027-01-07, a 32-core AMD EPYC VM with one virtual disk that ran nothing else, one run of
`build/bin/campaign --cluster DIR` (20,000 released files, 4 GiB, 4 mounts, 60 s).

| At 6,901 operations/s, ms | count | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- | --- |
| stat | 20,786 | 0.49 | 3.08 | 6.27 | 11.86 |
| create | 4,913 | 1.99 | 6.21 | 9.09 | 15.41 |
| rename | 4,731 | 2.87 | 9.89 | 15.10 | 23.32 |
| unlink | 4,151 | 2.14 | 6.91 | 8.85 | 10.17 |
| all | 34,581 | 0.89 | 6.86 | 10.51 | 23.32 |

6,901/s was the highest held step, but also the last: an early miss made the search creep up from below, so the true knee
is somewhat higher (shorter runs gave 7,600 to 8,700).

The restore took 68.5 s against the archive's limit of 65.4 s (96%): 19,413 files completed, 587 cancelled by the load's
removals, none failed. The load renamed these files 10,243 times. No answer and no byte was wrong.
