# Changes of classes, staging requests and consumers had no witness

**Found by** an independent model-written test of the metadata core.

**How it showed.** All metadata nodes died 100 ms after `firn class unapply`, and started on older disks. The shard served, and the class deleted a file.

**Cause.** Only the handlers of `Mutate` and `Prepare` sent the position to a storage node, and only the response to `Mutate` gave it to the mount.

**Fix.** The leader asks for a witness after every entry that has raised its count of changes. The dispatcher appends the position to each response for a client, except those
of the services that only read or have a field for it, and the router passes it to the session. So a new method has both witnesses without doing anything.

**Cost.** Up to 330 bytes in such responses. The mount is a witness of them from feature level 10 on, because an older one would store the unknown field with the classes.

**Tests.** `tests/unit/mover/witness_test.cc`, which also asserts both sides of the window of 10 ms.
