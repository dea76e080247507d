# The reply to `firn hsm state` had a name from a private directory

**Found by** a model's reading, during its test of permissions.

**Symptom.** While a file had a request, the mount sent the name under which it was requested to anyone who asked for its state through another
hard link. The command did not print it, but any user can read the reply.

**Cause.** The mount passed on the shard's `HsmFileStatus` whole. Only `firn hsm queue` needs `name_hint`, and that checks the directory.

**Fix.** The mount clears the field. It has no cost.

**Test.** `test_state_omits_the_name_of_a_link_in_a_private_directory`.
