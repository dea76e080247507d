# A stopping mount applied calls that had failed

- **Found by:** an independent model-written test of recorded calls under faults.
- **Shown by:** After SIGTERM, 27 of 34 running calls gave `ENOTCONN` and were applied. A cut-off mount that was stopped or aborted later committed
  a failed write over another host's fsynced data.
- **Cause:** `MountServer::Run` cancelled the handlers, and `CommitAllFiles` went on with their batches.
- **Fix:** `StopDrain` refuses new changes, and waits for the running ones. After an abort, `FileWriter::AbandonCalls` drops the writes that have not
  returned, and gives writebacks their base version. A change that is still cancelled gives `ECONNABORTED`.
- **Cost:** In an outage, a stop takes up to 25 s longer.
- **Test:** `test_ended_calls.py`, `EndedCallTest.StoppingClient*`.
