# A squashed root could link and watch a private file

**Found by** a model's independent test of the mount.

**Cause.** Only the kernel checked `protected_hardlinks` and the read permission for a watch, and it sees uid 0.

**Fix.** The mount repeats both checks for a squashed caller. As for `access`, it recognizes a watch only by a visible caller.

**Cost.** One request for each `link` of a squashed root.

**Test.** `test_private_file_cannot_be_linked_or_watched_after_squash`.
