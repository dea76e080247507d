# A mount that refuses restores

## The problem

`grep -r`, `updatedb` or a file manager's previews on a login node queue a restore for every released file that they read.

## The errno

| Errno | Objection |
| --- | --- |
| `EAGAIN` | Programs take it for the end of the file, or spin |
| `ENODATA` | "No data available" reads as an empty file |
| `EACCES`, `EPERM` | Sends the user to the permissions; `cp` takes `EPERM` from `copy_file_range` as a reason to fall back |
| `EIO` | Already means that no copy is intact |
| **`ENOMEDIUM`** | Chosen: nothing else in Firn returns it, and "No medium found" points at the archive |

The check is in the client's reader, where every read meets released data, so no handler can miss it.

## `firn hsm restore` still works

The harm comes from reads that nobody meant as requests. Login nodes are where users stage data for their jobs, so
refusing the command there would leave them no way to do it. Hence the name `restore_on_read`. It is no access control.
