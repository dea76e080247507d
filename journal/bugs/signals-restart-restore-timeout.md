# Open: a periodic signal defeats `restore_timeout`

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** With a handled `SIGALRM` once a second and a timeout of 3 s, a mapping, `sendfile`, and `read` on an
  `O_RDWR` descriptor still waited after 30 s.
- **Cause (from reading):** Each signal ends the tracer's wait (`fault_suspender.cc`), and the repeated call gets a new
  deadline (`file_reader.cc`).
- **Proposed fix:** Keep the deadline and the awaited action for each thread and handle.
- **Elsewhere:** A cancellation or failure between two such waits is missed.
- **Test:** `test_restore_timeout_holds_beside_a_periodic_signal`.
