# Freed blocks delay the log

2027-01-08. The main job's first 5 s missed the p99 limit even at 4,000 operations a second. The cause was the bulk release
before them: discarding the freed blocks occupied the disk for seconds, and tripled the p99. A data node now pauses after
removing a segment file, for nine times as long as the removal took. It does so for at most 25 s a pass, and only with 32 GiB free.

Two changes to streaming came with it. The slices of a large write are aligned in the file, because each rewrote the last page of
the previous one. A client keeps 128 MiB of chunks in flight, because with 64 MiB four writers did not fill the disk's queue.

**The timings behind these three changes were not saved,** and neither was the series that should have renewed all figures on
`aefb571`. So their gains are unconfirmed, and every benchmark is still to be repeated.
