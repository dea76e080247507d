# Open: a reader's recall has no priority

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** 4 of 8 readers waited for over 1,600 of a bulk restore's 2,000 downloads.
- **Cause (from reading):** Each waiting recall polls for a slot and for space (`recall_queue.cc`), and the request has
  no priority.
- **Proposed fix:** One queue, ordered by priority, user and age.
- **Test:** `test_recall_of_a_reader_precedes_bulk_recalls`.
