# `--json` output had log lines

**Found by** a model's independent test of the operator's tools.

**Symptom.** While a connection was refused, `status`, `node list` and the backup commands printed warnings on standard output,
before their JSON.

**Cause.** spdlog's default logger writes to standard output, and only servers and mounts replaced it.

**Fix.** `main` installs a logger on standard error for every command. It costs nothing.

**Test.** `test_refused_connections_are_logged_to_standard_error` in `test_key_rotation.py`.
