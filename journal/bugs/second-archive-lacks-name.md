# A file's second archive had an outdated name, or none

**Found by** a model's independent test of the operator's tools.

**How it showed.** A restore adopted a file under its FID if it had been truncated between two archives by the policy. A file that another mount
had moved into a private directory while it was open came back under its old, public name.

**Cause.** The inode dropped its name hint once it was archived. A truncation brings no name, and a write brings the one that its mount knows.

**Fix.** The hint stays while the file is resident, so renames keep it current. A stub has no space for it, so the shard also checks each name from a
client: against the entry if the directory is on that shard, and otherwise against the inode's directories. For a file without a name, see
`adopted-without-name.md`.

**Cost.** The name and 14 bytes in the inode of each resident, archived file, and one read of an entry in a file's first commit.

**Tests.** `test_restore_side_effects.py`
