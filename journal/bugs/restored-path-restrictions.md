# A restore still exposed some content that a directory had protected

**Found by** a model's independent test of the fix in `restore-exposes-private-content.md`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repeated undelete put a file into the backup's more open directory | An undelete mark had nothing of the path | The leader adds the path's restrictions and a hash of the file's permissions when it sends the mark. An archive node keeps the first version |
| The owner read a file that root had moved to a private directory and then written | The fallback was always "owner only" | A restriction records whether it excluded the owner. If such a one is lost, the file becomes root's. Adopted files and older versions go to `/lost+found/0` |
| A file under an unguessable name in a directory with mode 0711 came back under its known name | Any other directory with that mode satisfied the restriction, although the secret is the name | Such a directory adds a hash of its FID and the next component's name, which also covers a rename within it |

**Hard links.** A second test found that a public file becomes root's if it was archived through a hard link in root's private directory.

**Failed attempt.** The header got the restrictions of the most open one of the file's first four directories. That was undone, because a third test showed
a worse fault: an inode that has had over 32 names can list the directory of a removed one, so private content was exposed. A link in the owner's home also
made a group's file owner-only.

**Fix.** `LinkRestrictionReader` finds the name in each further directory, and the header has the restrictions of each path as alternatives, separated by
the value 4. That costs a scan of each directory whose path makes a difference. A name that is not found in time adds no alternative.

**Cost.** No server knows the owner's groups, so a file whose group is not that of a group directory above it goes to root if that directory is not on its
restored path. So does a file that was archived while an ancestor's shard was down. A batch of archives scans each search-only ancestor for one name.
An undelete reads its path once more for each archive node.

**Tests.** `test_repeated_undelete_privacy.py`, `test_restored_path_restrictions.py`
