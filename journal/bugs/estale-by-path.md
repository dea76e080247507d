# Calls by path gave ESTALE

**Found by** a model's independent test of mounts in a PID namespace, and by an audit.

**How it showed.** Hidden callers got `ESTALE` from `unlink` and `open` of hard links on one mount, and on a slow link from `open` of a file that was being
replaced. Any caller got it from `chown`, `utimensat`, `lstat` and `listxattr` of a symbolic link, FIFO or directory that another mount kept replacing.

**Cause.** The kernel repeats a call only once.

| Case | Cause | Fix |
| --- | --- | --- |
| Hard links | The removal of one of several links always used that repeat, to get a placeholder. Hidden callers share one record, so other calls took the placeholder | They remove the real inode if the kernel's count is certainly above 1. Without that condition, a race with another mount's link gave `ENOENT`. Until 2 s after that, a reply has a count that is one too high, or the kernel is made to discard it, so the count cannot reach 0 |
| The same | A lookup under a second name, after this mount's unlink of the first, looked like another mount's move | `LookupGuard` records the mount's own removals |
| Slow link | The shared record forgot a repeat after 0.5 s | It keeps the name for 10 s |
| Other types than files | The shards remove them with their last name, and no handle can keep them | The mount applies the change to the last attributes, as a local disk does to an unlinked inode. A repeat keeps a link's target, and its `setxattr` succeeds |
| A hidden `rename` over a directory that keeps moving | Both attempts expected another directory | The repeat's lookup checks that the target has entries, as for other callers, so the call can end with `ENOTEMPTY` |

**Left.** Such an inode still gives `ESTALE` for most calls on extended attributes through a descriptor. For those by path see `xattrs-of-replaced-names.md`.
For a hidden `rename` over an empty directory see `hidden-rename-over-replaced-directory.md`.

**Cost.** The mount keeps the attributes of each symbolic link that the kernel has. Not measured.

**Tests.** `test_replaced_names.py`, and three in `test_isolated_names.py`.
