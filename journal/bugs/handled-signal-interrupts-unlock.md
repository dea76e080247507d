# A handled signal interrupted a lock request that does not wait

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** 24 of 50 handled `SIGTERM` signals gave `EINTR` to an uncontended `LOCK_NB` request or an unlock.

**Cause.** Every lock request ended at `SIGINT` and `SIGTERM`, with or without a handler.

**Fix.** For its first 2 s, only a signal that kills the caller ends an unlock or a request that does not wait. Deferring handled signals altogether was rejected: they must end a request in an outage.

**Still open.** The mount cannot see the signals of a hidden caller, so any of them still counts.

**Cost.** In an outage, the handler runs up to 2 s later.

**Test.** `test_handled_signal_does_not_interrupt_an_uncontended_lock`.
