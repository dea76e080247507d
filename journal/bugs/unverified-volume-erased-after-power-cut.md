# Open: a node erases a volume whose upload it could not verify

**Found by** seed 9010514 of `firn_sim --backend` at aab45035, one of 4,000. It is not analysed, has not been shown on real processes, and has no test.

**How it shows.** The back end makes short and then corrupt transfers, so a volume's verification fails and it stays in the spool. All nodes lose power. 0.3 s after the restart, the node erases that volume, which has its
only intact copy of a file.

**Suspicion.** A failed upload is no longer removed from the back end, so a start may take it for a stored volume.

Other failures among these seeds, none of them analysed:

| Options of `firn_sim` | Seed | Violation |
| --- | --- | --- |
| None (8,000 seeds) | 9000251 | A `rename` takes over 10 s |
| `--backend` | 9010499 | A replica is not rebuilt |
| `--split` (3,000 seeds) | 9013556, 9014619 | A `rename` takes over 2 s |
