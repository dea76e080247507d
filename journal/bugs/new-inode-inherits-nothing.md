# A new inode inherited nothing from its directory

**Found by** independent model-written tests of the metadata core, and a model's review of the design.

**How it showed.** Below a setgid directory with the default ACL `o::---`, an inode got mode 0644, its creator's group and no flag, and other users could read it.
It needed no fault: a create beside the directory's split, the nested directories of `firn import`, or a create beside `setfacl`. An imported file never got its
directory's flags, so a class could delete it despite `norelease`. A non-member's file of mode 02640 lost its setgid bit, which Linux keeps.

**Cause.** The leader copied these fields from its state before the entry, and used an empty inode for a missing parent. The import had no such step.

**Fix.** The log decides, in one function for all origins (`../inheritance.md`). Below feature level 10 the leader waits for the parent's intent, which ends the first two triggers.

**Cost.** New fields in a step, from level 10 on. A `mkdir` across shards that meets a change of its parent takes a second entry, and stays on the parent's shard.

**Tests.** `tests/unit/meta/inheritance_test.cc` and `tests/system/permissions/test_inheritance.py`.
