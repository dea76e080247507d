# Restores of sparse files stalled their shard

**Found by** a model's independent test of the core.

**Symptom.** During the restore of 28 files with 250,000 data ranges each, `mkdir` failed with `EAGAIN` and the leader changed six times.

**Cause.** Each of a swap's 123 steps built an extent for every range of its chunk in order to use 2,048, and up to 8 swaps of each mover ran at once.

**Fix.** A step builds only the extents that it can use, with the same result as before. A shard runs one swap of a file with over 8,192 ranges at a time.

**Cost.** Such files wait for each other. Each step still logs and decodes all range lengths of its file, up to about 0.5 MB.

**Test.** `test_fragmented_restores.py`, with `--full-size`.
