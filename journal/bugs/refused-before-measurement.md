# A writer got `ENOSPC` before the policy knew of the full disks

**Found by** the test suite, in which `test_policy_frees_disks_that_overwritten_bytes_have_filled` failed now and then.

**Symptom.** A fast writer was refused although files could be released.

**Cause.** A mount whose chunk is refused waits only while its shard is freeing space. The policy learns of overwritten and retained bytes from a mover's
measurement, which was up to 5 s old, and was ignored in a leader's first 3 s. The shard covered only 2 s after a rise of the usage.

**Fix.** The age of the measurement travels with the directive and the shard's status. The mount gives up only once the policy has seen a measurement from
after the first refusal, or cannot free anything. Movers measure every second.

**Cost.** On disks that other data has filled, a mount's first `ENOSPC` takes about 2 s. Five times the status requests to data nodes while the tier is
under a quarter full.

**Tests.** That one, and `test_restore_without_records.py::test_policy_releases_later_files_while_the_disks_retain_earlier_ones`.
