# `undelete -r` skips a tree whose replacement was renamed

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** After `rm -rf run; mkdir run; mv run renamed`, `firn undelete -r run` restores nothing of the deleted
  tree, although `--list` shows it as recoverable. It exits with 1 (`Was renamed`), or with 0 if a file was deleted in
  the replacement.
- **Cause:** From reading the code: `UndeleteWalk::VisitTarget` uses only the newest record of the name as a source, and
  that is the move record of the replacement.
- **Fix:** Removals and moves are chosen separately. The newest removal is a source, and so is the newest move if it is later.
- **Cost:** `undelete -r` of a renamed directory's old path also brings back an earlier deleted tree of that path.
- **Test:** `test_tree_returns_after_the_rename_of_its_replacement`.
