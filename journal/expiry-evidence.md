# Evidence for expiry

2027-01-10. Independent model-written tests made expiry delete files that were pinned, within their period, or unreachable for most of it. Each time a protection had
ended, or time had passed, without the shard noting a reason for doubt. The rule is now that any such event restarts the period. Only the chosen options were built; the other verdicts are from reasoning.

## Outages

A shard's clock counted its own uptime. A path also needs the shards of its directories and of their partitions.

| Option | Verdict |
| --- | --- |
| The lowest cutoff of the ancestors' shards | Two outages of 15 s on two shards would count as one. It also needs the shard of each name in a split directory |
| Restart the period after each outage | A period of 90 days would never end in a cluster with a weekly failover |
| **A clock counts an interval only if all other shards answered at both its ends** | Chosen. It needs no new record or method, so it works beside 0.4.0 |

The cost is one empty request from each shard to each other for each tick, while a class deletes: every 10 s for periods above 11 minutes, and up to four times a second for the shortest.
A shard that is down stops expiry in all trees. An outage shorter than one tick can go unnoticed.

## Protections

| Event | Before | Now |
| --- | --- | --- |
| A release | Removed all pins | Removes the caller's pin, or for root all pins. Their end stays in the inode for expiry. Refusing the release was rejected: any reader could then keep an owner from freeing space |
| The last pin, request or flag ends | The file could go at once, also if a step of the clock or a limit had ended the pin | Counts as a use. It sets only `last_use_time_s`, so the order of releases is as before and a stub keeps its short encoding |
| Root and a user both set `noarchive` | The flag was root's, which spares nothing | A further bit keeps sparing the file. Letting every `noarchive` spare would stop expiry in trees that root has flagged |
| A restore | Was a use only if it brought data | Each request and each completion is a use |
| A directory is renamed within its parent, or the class's directory or an ancestor of it moves | Nothing | Each directory has a `rename_time`, and the sweep reads them up to the root of the file system |

Such a rename takes no directory-move lock. One that is applied between the sweep's last read of the directory and its log entry does not stop that entry, as if it had followed it.

## An undeleted directory's class

The registry names a directory by its FID, and an undelete makes a new one. An entry of one shard cannot also change the registry on shard 1.
So the removed inode keeps the name of its class, the undeleted one inherits that name, and the command then applies the class. Until the registry has the directory, no walk enters it,
so a command that dies in between loses nothing. Only the first undelete of a record applies the class, or a user could fill the registry's 1,024 entries.

## After a restore

No storage node records renames, so a restore puts a file back into a tree that it had left. The header of a newer copy is the only evidence.
If it names another directory, the file is reported and stays until its next rename. Moving the file there was rejected, because that directory may be lost, and the name may be a further link.
If only an ancestor had moved, the header's directory is the same. But in a `--no-archive` class the copy itself is the evidence, and the file stays too.
A file that was not archived since the backup leaves no evidence, and gets the whole period that every recovery starts.

## What an independent test of these changes found

| Mistake | Correction |
| --- | --- |
| Only files that the backup had were spared after a restore | Adopted and undeleted ones are too |
| A user's `noarchive` spared a file only if it preceded root's | Both orders set the bit |
| A bind mount's FID came from its path in `mountinfo`, and was cached by the mount's id. That path is outdated after another host's rename, and the kernel reuses ids | Each search reads the node at the mount point. The path serves only for a mount point inside the same file system, where that would be a request to the mount itself |
| A directory that awaited its class counted as moved, which also stopped a class below it, and for good if the class was removed | The walk skips it instead, and only while the class exists |
| A moved successor passed for the first undelete, so each further file added a directory to the registry | The command remembers whether the record is a removal without a successor |
| An undelete dropped a user's flags and pins, because they count toward a limit, and with them their protection | The file keeps only the protection, with the bit and the time that a release uses |
| Any change of the registry dropped all deleted directories, so below level 10 one undelete lost the class of the next | They stay until the space is needed |
