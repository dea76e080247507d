# A read after a truncation gave `EIO` while the root's shard was down

**Found by** a model's independent test of outages.

**Symptom.** Another mount truncated an open file of a healthy shard. The next read was short, and the following ones gave `EIO`.

**Cause.** The mount lowers the kernel's size through a reserved name in the root directory. The kernel checks the root's search permission for that,
and asks for its attributes and ACL. Any failure of the call counted as permanent. Lock probes, writebacks and refreshes of permissions take the same path.

**Fix.** Without a lease the mount answers those two requests of its own threads at once, and has the kernel discard the replies. A call that fails because the
file's own shard is out of reach gives `ETIMEDOUT`.

**Left.** The lookup of the reserved name waits while a change in the root holds that directory's lock. A refresh of permissions still reads the root's ACL,
if the mount's user does not own the root.

**Cost.** Each such call invalidates the kernel's attributes of the root, which had already expired.

**Test.** `test_read_needs_only_the_shard_of_its_file`.
