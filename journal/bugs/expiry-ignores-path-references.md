# Expiry deleted files that were held by `O_PATH` or a bind mount

**Found by** an independent model-written test of classes. The manual had since listed it as a limit.

**Symptom.** A file that a process held with `O_PATH`, or that was bound into a container, expired one period after its last ordinary open.

**Cause.** The kernel sends no request for either, so the shard has no handle. [Recognising them at the lookup had failed](path-references.md).

**Fix.** Expiry needs to know only once in each resolution of the use times. So while a class deletes, the shards' poll responses carry that resolution, and each mount searches `/proc` that often for descriptors and bind mounts
of its file system. It reports their files as used. Opening handles for them was rejected, because a handle also forbids releases and passes to the successor of a takeover.

**Cost.** Needs feature level 10. One `statx` for each descriptor of the host in each resolution: every 6 hours for a period of 8 days or more, and for at most half of one core's time with periods of seconds.

**Left.** A reference that ends between two searches is no use. A mount that may not trace a process does not see its references.

**Test.** `test_classes.py::test_expiry_spares_files_that_are_held_without_an_open`.
