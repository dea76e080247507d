# Open: a remount accepts and ignores Firn's options

- **Found by:** an independent model-written test of the operator's tools.
- **Shown by:** `mount -o remount,no_restore_on_read` exited with 0, and reads still restored files.
- **Cause (from reading):** `deploy/mount.firn` drops `arguments` and `config` in a remount.
- **Proposed fix:** Refuse changed options, or take the mount over with them.
- **Test:** `test_remount_applies_or_refuses_a_firn_option`.
