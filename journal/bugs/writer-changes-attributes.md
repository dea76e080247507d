# The shards allowed three changes that a local disk refuses

**Found by** a model's comparison of permissions with ext4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Any writer could remove the setgid bit of a shared directory, as `rsync -rp` does, or the setuid bit of a file | The exception for the kernel's own removal of privilege bits before a write applied to every `chmod` | It applies only to regular files, and only where the kernel needs it: before libfuse 3.17 |
| `touch -m` by a writer who is not the owner succeeded | Either time could be set to now | A writer may set only both |
| With an ACL, one group's `x` and another's `w` allowed a create or an unlink | The bits were checked one by one | They are checked together |

It costs nothing. Entries that 0.2.0 has logged keep their result.

**Tests.** The first three functions of `test_attribute_changes.py`.
