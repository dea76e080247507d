# A returning archive node kept the copies that were purged without it

**Found by** a model's independent test of the operator's tools.

**Symptom.** After an archive node had been paused beyond `replacement_delay`, or after its drain, fsck reported leaked copies for up to 6 hours.

**Cause.** A purge waits only for the nodes in use, and a node that had not restarted waited for its next periodic comparison.

**Fix.** The interval between comparisons returns to 10 s at each change of `archive_placement_version`, and while a node that is not in use has copies outside its
quarantine. One comparison would not do, since a purge that is in flight can end after it.

**Cost.** More comparisons after such a change, for at most a tenth of the time.

**Test.** `test_absent_archive_nodes.py::test_returning_node_collects_the_copies_purged_without_it`
