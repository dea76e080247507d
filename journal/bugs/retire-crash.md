# Retiring an imported volume crashed its node

**Found by:** a model's independent test of the archive tier.

**How it showed:** `volume retire` of a volume with an empty file, or with two names of one tar member, ended the node with
SIGSEGV, and again at each start.

**Cause:** The catalog's position key was (volume, end offset). Two copies shared a key, and a copy that ended at 0 was never
listed, so the repacker took the first element of an empty list. The scrubber missed the same copies.

**Fix:** The key includes the object id, and a listing continues after an entry instead of an offset. Opening an older catalog
rewrites its keys, which also frees a node that crashes at each start.

**Cost:** 20 more bytes in each position key, and one pass over the catalog at the first start. Not measured.

**Test:** `test_imported_volumes.py::test_retire_moves_empty_copies_and_copies_that_share_their_bytes`
