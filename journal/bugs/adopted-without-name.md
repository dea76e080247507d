# A restore adopted files without their names

**Found by** a model's independent test of backups.

**How it showed.** Three kinds of file came back in `lost+found` under their FIDs: a released file that was truncated and archived by the policy; an
import that was moved to another shard's directory before its volume was retired; and a deleted import, which also became root's.

**Cause.** A stub has no name. The search for one ran only for imports, only on the inode's shard, and only for existing files.

**Fix.** The file's directory is searched on whichever shard has it (`NameSearch`): by the coordinator when it grants an archive, or by the archive node that
copies an import. The first attempt let the mover search, which the simulator refused as a call into the namespace. The record of a deleted import's object points to the deletion record, which has the name and the attributes.

**Cost.** One scan of a directory for each batch with such a file. The repair or retirement of an imported copy also needs the shard of its
directory. The coordinator searches for 2 s, and then the copy gets no name. An import that 0.2.0 has deleted still gets no header.

**Test.** `test_adopted_names.py`
