# Open: a preempted recall waits for the offline tapes

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** 256 downloads waited for an offline tape. A reader's download took 20 s, and after 14 s one more offline
  object was requested. That cancelled the reader's download, which had not started again after 120 s.
- **Cause (from reading):** Only a recall with `preemption_count == 0` may preempt (`recall_queue.cc`), and the victim
  is the youngest overdue download.
- **Proposed fix:** Let a preempted recall preempt after a growing delay, and prefer victims without a reader.
- **Elsewhere:** Offline volumes that reserve the spool's space. Background recalls never preempt, even once a reader
  needs them.
- **Test:** `test_preempted_recall_resumes`.
