# A rebuilt copy got an empty header

**Found by:** a model's independent test of leads from reading the code.

**How it showed:** After one flipped header bit and the planned replacement of the other node, both copies had valid, empty
headers. A restore of the metadata adopted the file without name, owner or sparse encoding.

**Cause:** A repair, unlike a repack, wrote an empty descriptor if its first source had none, although another source had an
intact one.

**Fix:** Every transfer skips a source with a damaged header. The node that has it marks the copy as salvageable, and it is used
only if no node confirms an intact one. A restore of the metadata treats a header with mode 0 as unreadable.

**Rejected and left:** Never using a damaged header would leave the file with one copy, and its drain without an end. Building the
header from the inode would describe the present file, not the archived version.

**Cost:** One more attempt for such a rebuild.

**Test:** `test_damaged_volumes.py::test_rebuilt_copy_gets_the_intact_header` and
`test_copy_with_a_damaged_header_is_the_last_source_of_a_rebuild`
