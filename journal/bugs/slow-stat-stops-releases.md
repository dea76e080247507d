# Open: a back end's `stat` of 7 s stops all releases

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** The contract allows `stat` a minute. With 7 s, none of 8 stored files was released, writes gave `ENOSPC`
  for 90 s, and `firn hsm release` always exited with 75. With 3 s the releases succeeded.
- **Cause (from reading):** An answer counts only for a release that is running when it arrives (`volume_presence.cc`).
  A release waits 6 s (`object_service.cc`), and the policy repeats it 5 s later.
- **Proposed fix:** Let the policy wait for a pending answer, or let a slow answer serve the next release too. Both
  nodes' answers must count although they arrive at different times.
- **Elsewhere:** `ReportLostChunks`, and fast calls that queue behind the limit of 16.
- **Test:** `test_files_are_released_if_the_backend_stat_is_slow`.
