# A hidden caller's move of a former ancestor gives `EINVAL` or `ENOTEMPTY` (open)

**Found by** a model that ran the tests of moved directories with hidden callers.

**Cause.** The kernel compares the dentries of the two paths, and refuses the rename without a request. Those above a descriptor are outdated after another mount's
move. `RenameLoopGuard` corrects that for a thread that it finds in a `rename`. A hidden caller's lookup does not say which call it belongs to.

In the kernel, `lock_rename` returns the dentry that is an ancestor of the other parent, and the call fails if the source or the target is that dentry. Only two lookups precede
that comparison, and they run under `s_vfs_rename_mutex`, for which `__d_unalias` only tries. So a lookup can help only by giving the name another inode, which is right for a rename alone.

| Option | Why not |
| --- | --- |
| Move the dentry at the permission check of the walk | Built; see `dot-dot-after-move.md`. It covers the moved directory itself, but a descendant's attributes stay valid, so its check sends no request |
| Move it during the target's lookup | The rename holds the mount's rename lock, which `__d_unalias` needs |
| Give the former ancestor a placeholder at any hidden lookup | Any `stat` would then detach the mounts below it, and break `getcwd` there |
| Fail lookups below an outdated directory once with `ESTALE` | `mount`, `bind` and `inotify_add_watch` are not repeated, so more common calls would fail |

The refused call has no effect, and succeeds by the directory's new path.

**Tests.** `test_former_ancestor_can_be_moved_below_a_descriptor` and `test_former_ancestor_can_be_renamed_to_its_own_name` of `test_isolated_names.py`, expected failures.
