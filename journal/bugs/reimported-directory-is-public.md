# A private directory came back as a public one

- **Found by:** an independent model-written attempt to break the records of imported lines, before their release.
- **Shown by:** After `rm -r`, a corrected manifest was imported in two parts. The directory's line of mode 0700 was
  skipped, the second command created the directory with mode 0755, and other users could read its files.
- **Cause:** The owner and mode of a skipped line were kept only in the memory of the command that had read it.
- **Fix:** The shard records them with the line, and each implicit creation asks for them.
- **Cost:** One more request for each directory without a line.
- **Test:** `test_new_line_recreates_a_removed_directory_with_its_owner_and_mode`.
