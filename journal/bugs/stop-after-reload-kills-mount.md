# After a reload, `systemctl stop` killed the mount at once

- **Found by:** an independent model-written test of the assumptions about systemd.
- **Shown by:** Buffered writes were lost, and the dead mount stayed.
- **Cause:** With `KillMode=mixed`, systemd does not wait for a main process that was another process's child when it was announced.
- **Fix:** The unit has `KillMode=control-group`, with which it waits for all processes. That was not run under a real systemd.
- **Test:** `test_service_stop_after_a_reload_stores_buffered_writes` applies systemd's rule to the unit file.
