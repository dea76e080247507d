# Open: `posix_fallocate` of an allocated range gives `ENOSPC`

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** On a tier of 100 MiB, `posix_fallocate` of the 60 MiB that a file already had gave `ENOSPC`.
- **Cause (from reading):** `posix_handlers.cc` compares the whole length with the free space.
- **Proposed fix:** Subtract the range's resident bytes.
- **Elsewhere:** `ZERO_RANGE`. The check also ignores the space that the policy would free for a `write`.
- **Test:** `test_fallocate_of_an_allocated_range_needs_no_space`.
