# Overwritten bytes were never freed

**Found by** a model's independent test of stress loads.

**Symptom.** A restart file of 3 MiB took 450 MiB on each data node, and an SQLite database of 1 MiB took 150 MiB. Neither the
policy nor a quota saw that space.

**Cause.** Writes share chunks in the order of their arrival, and one referenced byte keeps a chunk. The compactor looked only at the
number of extents.

| Option | Outcome |
| --- | --- |
| Count overwritten bytes in the writer | Forgets them at each close, and misses other mounts' |
| Commit the copies at an unchanged `layout_generation`, as a compaction does | Never succeeds while the program keeps writing |
| Count in the inode, and replace only unchanged bytes (chosen) | Works beside any writer |

**Fix.** The shard records each chunk's length in its extents, and adds up `replaced_bytes`. When those exceed half the file's data
plus 64 KiB, `ChunkReclaimer` copies what is left of each chunk that is at most half used. Its commit names the source of each copy,
and the shard replaces only the bytes that still have that source. Truncations and punched holes start it too.

**Cost.** One pass over the layout for each half of the file that is overwritten, and at most one byte copied for each that is freed. Bytes that an earlier version has
overwritten are found only by such a pass, and only those before a chunk's last used byte. Speed was not measured.

**A new fault.** An independent test found that a backup which is taken between the write and the copy names chunks that are then deleted,
so its restore removes an unchanged, unarchived file. A compaction has always done the same. `restore-loses-compacted-file.md` has the fix.

**Without the mount.** A mount that exited within a second left the space until the file's next change. The shard now keeps an index of the
files that need a pass, and offers one to a mover once its layout has not changed for 4 s. The mover runs the same `ChunkReclaimer`. Each mover
asks each shard every 2 s. Another mount cannot do it, because there may be none, and a shard must not wait for data nodes.

**Tests.** `test_fragmented_files.py`: `test_overwritten_state_is_freed_while_the_writer_continues` and
`test_removed_part_of_a_chunk_is_freed`, also `..._without_its_mount`. `FragmentedLayoutTest.RelocationKeepsLaterChanges`.
