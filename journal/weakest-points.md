# Where the system stands

2027-01-09. The README's known issues list each open fault that has a test. Each `bug-*.md` here has one fix. The figures in
`docs/performance.md` and `docs/scale.md` are from 0.2.0, and `audit.md` has every audit run.

## Faults without a test

All are from reading, unless the row says otherwise.

| Effect | Where |
| --- | --- |
| Simulator seeds 106480 and 108095 (a read gives `ESTALE`) and 106763 (a wrong size) failed around ea7239d. Whether the model or the system is wrong is not known | |
| A mount that is pid 1 of a namespace accepts the host's `/proc` as its own | `caller_visibility.cc` |
| A running restore's chunks are not repaired. A stub's new copy gets no name if the search of its directory takes over 2 s | |
| Mappings and `sendfile` can show old bytes for a moment if their own mount is slow or busy with the file. A reader that gets no CPU between taking a page and reading the size can copy padding | `page-cache.md` |
| `st_blocks` is too high while the count of one call's removed extents takes over 2 s, which needs millions of them | `docs/storage.md` |
| An undelete that no archive node has recorded is undone by a restore, with a warning. A name hint is outdated if another mount renamed the file before its first commit | `recovery-acceptance.md` |
| Replicas of a shard are never compared, and its store has no scrubber. Three replicas that all lack records give no checkpoint and no backup, and no command repairs them | `key_value_store.md` |
| Postponed compactions can reach RocksDB's write stop in a long shortage of space | |
| A restore reserves only the released bytes but writes the whole range, so really full data disks can refuse it. A reader can wait two claim timeouts too long behind a bulk sweep | `hsm-scheduling.md` |
| The move of a tree of hard links out of a project lifts its limit until the review has run. A file with names in two projects gives `EXDEV` for a link in one of them (observed). fsck does not compare projects | `bug-hard-links-project-usage.md` |
| Generations of a deleted name in two directories that had one path are ordered by wall clocks | `undelete.md` |
| A killed sole writer delays each open for writing by 2 s. A directory move whose new ancestor is on a dead shard holds the move lock for 5 s in each attempt | |
| A client machine with half of the bandwidth that it needs had failed calls (observed on 0.2.0) | `docs/scale.md` |

## The three weakest points

1. **The page cache is right only by a model of the kernel's size and pages.** Coherence across mounts added recalls, snapshots of mapped
   pages and an attribute check before reads. An independent test found 14 faults there in half an hour, half of them new. The simulator
   checks the recalls, but cannot reach the kernel's part.
2. **The kernel decides from its cached owner and mode.** The mount refreshes them after another mount's change. That has not run on Linux 6.1.
3. **The 30 s bound behind the kernel's locks rests on `/proc`.** The mount infers which threads wait, and independent tests have found several
   wrong inferences; see `bug-calls-behind-file-locks.md`.

The main job had no margin in 0.2.0 (`request-path-variants.md`), and the permission checks add requests to it. The simulator runs no
backup, fills no quota or disk under its clients, and its files are too small for the background cleanup of layouts. The archive has never
met real tape.
