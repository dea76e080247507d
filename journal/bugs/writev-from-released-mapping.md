# Open: a `writev` that reaches into a mapping of a released file is short

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** An append of a header and a mapping stored 6 of 20,006 bytes, also into a file on a local disk. The
  count is true, so a caller that repeats the rest loses nothing, but its append is split.
- **Cause (from reading):** `fault_suspender.cc` restarts only a call that has failed entirely.
- **Proposed fix:** Continue the call from the tracer. The first part is stored before the fault, so an atomic append
  may be impossible.
- **Test:** `test_append_from_a_released_mapping_is_whole`.
