# Packaging and deployment

2027-01-07. The goal is that someone with only `docs/deployment.md` gets a cluster.

- **No debhelper.** The executable already finds libfuse in `../lib`, so the package keeps that layout under
  `/usr/lib/firn` and is the same binary that the tests ran. `dpkg-shlibdeps` computes the dependencies.
- **One unit template.** `firn serve` takes the role from the configuration. The package restarts nothing, because an
  upgrade of all machines at once would stop every shard.
- **The fstab source is the word `firn`**, not the configuration's path. `mount -a` compares it with the source that the
  kernel lists, and would otherwise mount again on each run.
- **Certificates are loaded only at the start.** Reloading would need a shared mutable TLS context; a rolling restart
  is needed for upgrades anyway. The cost is that a mount must be remounted once within each certificate's lifetime.

## The check

A script extracted the shell blocks of the page and ran them on five network namespaces on a bridge, each with its own
overlay of `/usr`, `/etc` and `/var`, and the package installed by apt. These were not separate machines, and systemd was
not running: the unit passed `systemd-analyze verify`, and its `ExecStart` line ran as the user `firn`.

All certificates were then renewed and all ten nodes restarted as the runbook says, under 300 operations/s on two
mounts. No call failed, no answer was wrong, and the slowest call took 0.62 s. A real Prometheus scraped all processes
and evaluated the alerts; a killed node and certificates valid for 20 days triggered theirs. The other alerts evaluated
without error but were not provoked.

## Files as people save them

Of 29 generated variants of a configuration and 12 of a path list, each gave the clean result or an error with its line
or key, except the empty list, which does nothing. The variants lacked one case, found by reading: `firn rm` accepts
missing paths, so a list exported from a spreadsheet, with quotes or further columns, removed nothing and exited with 0.
Such a line is now refused if its first field exists.
