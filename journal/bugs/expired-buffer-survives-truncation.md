# An expired session's buffer survived the truncation of an archived file

- **Found by:** a model's reading of the code; an independent model-written test reproduced it.
- **Shown by:** A mount with a buffered append was paused for 36 s. Another truncated the clean archived file to its size, and the line was stored afterwards.
- **Cause:** That truncation keeps the data version, so that the file keeps its archive copy. Nothing else recorded it.
- **Fix:** The inode records the entry's index, and a commit names the write epoch of its first write. It needs feature level 10.
- **Cost:** Once released, such a file is stored as a full inode instead of a stub.
- **Test:** `EndedCallTest.BufferOfAnExpiredSessionDoesNotSurviveATruncationOfAnArchivedFile`.
