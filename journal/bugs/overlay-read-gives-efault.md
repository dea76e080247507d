# Open: a plain `read` through an overlay gives `EFAULT`

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** Firn was the lower layer of an overlay with `xino=on`. The reader of a released file had a writable
  mapping of another Firn file, and got `EFAULT` until it opened the file again.
- **Cause (from reading):** `FindReadOffset` (`mapped_read_buffer.cc`) requires the descriptor's `ino:` to be the FID,
  so the buffer counts as unknown.
- **Proposed fix:** For a synchronous read, test the call's own buffer against the mappings before identifying the
  descriptor.
- **Elsewhere:** `HasInodeNumber` in `submissions.cc`.
- **Test:** `test_read_through_an_overlay_succeeds_beside_a_mapping`.
