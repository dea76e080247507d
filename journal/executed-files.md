# `ETXTBSY` across mounts

**Problem.** `cp` on one host overwrote a program that ran on another, and the job died of `SIGILL` or `SIGBUS`. A model's test of ordinary programs found it. Each kernel refuses this only for its own processes.

| Option | Outcome |
| --- | --- |
| Treat every write mode as a writer | Not built. A mode outlives its descriptor while the mount has the file open for reading, and a close is reported only with the next poll. `make` on one host and a run on another would fail |
| Report each close at once | Not built. It costs a request for each written file, and the kernel reports a close after `close` has returned anyway |
| A lock in the log | Not built. Each `execve` would cost two log entries |
| Soft state on the handle, confirmed by a query | Chosen |

**Design.** An open adds `USE_WRITE` or `USE_EXECUTE` to its session's handle, in the request that it sends anyway. A request that finds the other use on another session's handle queries that session, whose next poll has
the uses that remain. It goes on as soon as the use has ended, and fails once the session confirms it after 0.5 s, which covers the kernel's late `RELEASE`. A repeated open needs no request while its use is registered.

**Silent holders.** The two cases differ in what a wrong guess costs. A write would destroy a program that may still run, so it is refused until the session ends. Removing the file and copying it again always works.
An execution changes nothing, and a mount that dies just after a `close` must not block the file, so it goes on.

**False refusals.** A review found two. The kernel closes a script when its interpreter starts, and the interpreter keeps the handle open for reading. So the shard kept `USE_EXECUTE` for the whole job, and nobody could edit the script while
that mount was silent. The end of an execution now travels with the next poll, as a close does. And a create always counted as `USE_WRITE`, also with `O_RDONLY`, as `flock` opens its file.

**Cost.** No request without a conflict. A refusal takes 0.5 s. After a failover, an open for writing of a file with an execute bit waits for the sessions to attach: at most one poll and 1 s.

**Tests.** `executed_file_test.cc`, `test_running_program_and_writer_exclude_each_other`.
