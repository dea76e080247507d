# A pause of 100 ms hid a queue on a kernel lock

**Found by** a model that repeated the `mkdir` case of `test_permission_checks_under_a_lock_count_toward_its_queue` at a load average of 1,100. In one of 18 runs a
call took 33.6 s.

**Cause.** `LockQueueMonitor` took 100 ms without a request for the end of the queue. A holder that waits for a CPU looks the same, and the estimate began again.

**Fix.** While the mount's probe has not got the lock, the pause must last 1 s. With 200 `mkdir` calls on slow disks, whose one core was taken for 0.6 s of every 5 s,
the slowest call fell from 81 s to 11.5 s.

**Left.** Pauses of over 1 s, or so frequent that no probe starts, which needs an estimate of 3 s.

**Cost.** Rejections can go on for up to 1 s longer while a probe is slow.

**Test.** `LockQueueMonitorTest.HoldersThatWaitForACpuDoNotHideAQueue`.

The system test has a second weakness on such a machine. It runs the servers for 0.5 ms of every 150 ms, whether or not they get a CPU, and requires one success. Five of the
18 runs had none. At a load average of 400, each of eight runs had 7 to 35. The servers now have a priority meanwhile; see `../test-run.md`.
