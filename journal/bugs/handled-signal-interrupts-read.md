# A handled signal interrupts a read of resident data

**Found by** a model's independent test of the mount.

**Symptom.** A job that catches `SIGTERM` got `EINTR` from reads of resident data, despite `SA_RESTART`, on descriptors that bypass the
page cache: 5 of 10 signals.

**Cause.** The read that does not wait for a restore used the rule of the one that does, for which `SIGINT` and `SIGTERM` always count.

**Fix.** Only a signal that kills the caller ends that read. No other attempt was made.

**Cost.** In an outage, the handler runs only when the read has timed out.

**Test.** `test_handled_signal_does_not_interrupt_a_read_of_resident_data`.
