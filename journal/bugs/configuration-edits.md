# `node add` and `node remove` edited the wrong file, or failed after their change

**Found by** a model's independent test of the operator's tools.

**Symptom.** They replaced a symbolic link to `firn.toml` and reset its mode and group. With inline node tables they changed the
map, and then exited with 2.

**Cause.** The path was not resolved, and the edit was first tried after the map had changed.

**Fix.** The link's target is replaced, with its mode and owner. A file that the text edit cannot handle is refused before the map
changes. A second independent test found that this first fix dropped an ACL, and that a bind-mounted file still failed after the
map's change. The ACL is now copied before the rename, and a file that cannot be replaced is refused first. Writing in place would
serve both cases, but a crash could tear the file.

**Cost.** None.

**Test.** `test_node_add_edits_the_target_of_a_symbolic_link` and `test_node_add_keeps_inline_node_tables_consistent_with_the_map`
in `test_operator_inputs.py`, and two in `test_commands_in_containers.py`.
