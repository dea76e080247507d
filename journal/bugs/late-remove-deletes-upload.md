# A late `remove` deleted the repeated upload

- **Found by:** an independent model-written test of suspected losses.
- **Shown by:** A verifying `get` ended early, and the following `remove` failed but was applied 20 s later. It deleted
  the next upload of the volume, which had left the spool.
- **Cause:** The node removed an object that failed its verification, ignored the result, and used the name again.
- **Fix:** It no longer removes such an object, since the next `put` replaces it. A volume is removed only when it has
  no copy, and its id is not used again. A new name for each attempt was rejected on paper, because a recovery derives
  the names from the ids.
- **Cost:** A store whose `put` reports success but keeps the first version of a name, against the contract, never takes
  such a volume. It stays in the spool, with a storage error.
- **Test:** `FailedUploadIsRepeatedWithoutARemoval`.
