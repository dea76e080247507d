# A write-protected volume was never recalled

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** With the example script and a node that is not root, each recall of a volume without write permission
  failed with "Permission denied", and readers waited without end.
- **Cause:** `cp` gave the download the object's mode, and the node opened it for writing.
- **Fix:** The command back end makes each download writable, unless it is a link to the object.
- **Cost:** One `lstat` for each download.
- **Test:** `test_volume_is_recalled_into_a_read_only_file`.
