# What a new inode inherits

## The problem

The leader built a new inode from its own state before it proposed the entry. That state lacks the parent while the intent of a split
or of a `mkdir` across shards is open, and it lacks a change of the parent that is in the log but not applied. The inode then got no default
ACL, group or flag (`bugs/new-inode-inherits-nothing.md`). Imports, undeletes and recoveries each had their own list of inherited fields.

## Options

| Option | Result |
| --- | --- |
| Wait for the parent's intent, and plan afterwards | Kept, because it needs no new field and so works below feature level 10. It leaves the change that is in the log |
| The entry inherits, when it checks the name | Chosen for an inode on its parent's shard. The plan has only the requested mode and the umask |
| Across shards, send the inherited fields with the decision | Rejected. The inode is checked against quotas and shown to the caller at its prepare, and a restore commits intents without their decisions |
| Across shards, the entry with the name compares the parent with what the inode has inherited | Chosen. After a mismatch nothing is stored, and the directory is created on the parent's shard, so a stream of changes cannot starve it. An undelete is planned again |

`InheritFromParent` is the only list of inherited fields:

| Origin | Project | Flags | Default ACL | Group and setgid |
| --- | --- | --- | --- | --- |
| Create | Yes | Yes | Yes | Yes |
| Import | Yes | Yes | Its entries, under the manifest's mode, as with `tar -p` | The manifest's |
| Undelete, and its repeat in a restore | Yes | `norelease`, unless it would count as a pin | Its own | Its own |
| Adoption of a copy | Yes | `norelease` | None: the header's rules decide | The header's |

A recovered file does not inherit `noarchive`, because that would take a protection away.

## Cost

An imported stub with a flag or an ACL is stored as a whole `Inode`, about twice the bytes of the short form.
