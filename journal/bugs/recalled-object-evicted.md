# Open: a recalled object is evicted before its restore gets space again

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** Beside a bulk restore that exceeded the tier, `cat` of an imported object got nothing in 120 s, during
  11 downloads of it. Between restores that waited for an offline tape, 3 restores on an empty tier had not ended after
  21 downloads.
- **Cause (from reading):** Above the high watermark a restore gives up its space after 2 s. When one object is online,
  all restores return to the backlog, and the tracker forgets their demands (`restore_suspender.cc`). Nothing then asks
  for the object, so it is evicted after 3 s (`local_volumes.cc`).
- **Proposed fix:** Keep polling a demand that has come online until its restore has run, resume only that demand, and
  admit it first.
- **Elsewhere:** Firn's own volumes, with a short `cache_duration` or a full spool.
- **Test:** `test_slow_recall_ends_beside_a_bulk_restore`, `test_offline_tape_delays_no_other_restore`.
