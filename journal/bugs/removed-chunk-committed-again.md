# A shard accepted the id of a removed chunk

- **Found by:** a model's reading of the code. No client is known to send such a commit.
- **Cause:** A chunk's last extent leaves no record, and its epoch stays valid. The data nodes delete the chunk at once.
- **Fix:** The table `Z` has the id until its event is trimmed, which then fences its epoch. An immediate fence would refuse the uploads of
  all other writers of a busy file. It needs feature level 10.
- **Cost:** One more record for each overwritten chunk, and one more lookup for each extent of a commit.
- **Test:** `LayoutTest.RemovedChunkCannotBeCommittedAgain`.
