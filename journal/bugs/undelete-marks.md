# An undelete returned before it was recorded, and its record stayed for ever

**Found by** a model's reading of the fix in `restore-deletes-undeleted-file.md`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `firn undelete` exited with 0 and no message, and a restore deleted the file again | The marks went to the archive nodes in the background | The command waits until one node has them. If none answers, it warns |
| The marks on the archive nodes only grew | Nothing removed them | A mark names its object. An inventory comparison removes it once the shard has purged that, except during a retention |
| A second `firn undelete FILE...` after an interruption exited with 1 and "File exists" | Only a walk with `-r` passed over what had come back | So does a named file, if its name still leads to the undeleted inode |

Refusing an undelete while no archive node answers was rejected: the file's record could expire meanwhile, whereas an undelete that a restore has
undone can be repeated for a whole `purge_delay`.

**Cost.** One sync on an archive node for each shard and batch of paths, and 5 s if all archive nodes hang.

**Test.** `test_undelete_marks.py`
