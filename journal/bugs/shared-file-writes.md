# Parallel HDF5 and PnetCDF stored wrong values

**Found by** a model's independent test of the lab's programs on two mounts. Two other tests found the wrong sizes.

**How it showed.** Jobs exited with 0, and up to half of their values were fill values. A rank read old bytes after `MPI_File_sync`.
`cp log log.1; : >log` lost the lines of the last 2 s. A counter under a separate lock file lost half of its updates. `fstat` omitted the
mount's own append, so a write at the end overwrote it.

**Cause.** Each mount buffered writes for 2 s whoever else used the file, and the shard applied commits in the order of their arrival.

**Fix.** A mount buffers only in the new mode `WRITE_EXCLUSIVE`, and otherwise commits each write before its reply. The shard recalls that
mode for every request that shows or changes the file's size, times or layout, and grants no lease on them meanwhile. A lookup or listing
waits only 20 ms, and then gets no lease, so that `rm` does not wait for a large commit. `stale-pages.md` has the readers' side, and
`overtaken-commits.md` a recall that times out.

| Option | Outcome |
| --- | --- |
| Revalidate in `fsync` | Not built. It would cover `MPI_File_sync`, but the libraries separate their calls by barriers alone |
| Leases on byte ranges | Not built. Disjoint writers could go on buffering, but each `stat` and each read at the end would have to ask all of them |
| `WRITE_SOLE` for "no other opener" | Hidden callers got `ESTALE` in `echo >file` beside a reader, hence the third mode |
| No recall for a lookup | The shard learns of a close only with the next poll, so a scan of new files got no leases: 128 requests for 600 files, instead of under 80 |

**Cost.** A prototype of this design was measured against 0.2.0, as medians of three alternating runs at a load average of 27 to 77. A
sole user's writes did not change. Two mounts that write disjoint blocks fell from 81 to 3.8 MiB/s with 4 KiB, and from 430 to 132 MiB/s
with 1 MiB. A log with `tail -f` on another mount fell from 38,100 to 530 lines a second. The final code was not measured again. An `open` for
reading or a `stat` can now wait for a writer on another mount: 1 s if that is silent, and 5 s if it is slow.

**Tests.** `test_shared_files.py`, `test_parallel_libraries.py` and `coherent_write_test.cc`.
