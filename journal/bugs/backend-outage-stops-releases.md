# Open: during an outage of one back end, the policy releases nothing

- **Found by:** an independent model-written test of the clients and connectors.
- **Shown by:** One node's back end refused calls, and the 1,000 least recently used files were in stored volumes.
  Writers got `ENOSPC` for the whole 90 s, although `firn hsm release` of their spooled files succeeded.
- **Cause (from reading):** A refused file is skipped for 5 s (`tiering_service.cc`), and a round takes 128 files and
  pauses for 1 s, so the scan never passes about 640 files. `IsBlocked` knows only silent nodes.
- **Proposed fix:** Remember the volumes or back ends that cannot confirm, and skip their files in the scan.
- **Elsewhere:** One volume whose `stat` fails, or that is unreadable, with that many old files.
- **Test:** `test_spooled_files_are_released_during_a_backend_outage`.
