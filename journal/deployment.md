# Packaging and deployment

2027-01-07. The goal is that someone with only `docs/operators/deployment.md` gets a cluster.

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

## The check on separate machines

Four VMs, three with 2 cores and a client with 4, at an MTU of 1,500. Their first process is not systemd, so each booted
its own image under systemd 252 in a container that shared the VM's network. apt installed the package with 13 others,
and the page's commands ran as written, with host names for addresses.

| Step | Result |
| --- | --- |
| The units as the user `firn`; fstab at boot; `mount -t firn` | Worked |
| An unprivileged page fault on a released file, on a mount that systemd started | Waited, with the right bytes. The mount is not under `firn@.service`, so that unit's restrictions do not apply to its `ptrace`. The kernel had no Yama |
| The package reinstalled and all ten nodes restarted, two of them with an empty disk, and one then killed; under 300 operations/s on 3 mounts | No failed call and no wrong answer; the slowest took 0.85 s, and `fsck` passed |
| All four shut down, and the client booted 12 s before the servers | Both mounts came up, and `fsck` passed |
| `umount && mount`, as the runbook says, with `metrics_address` | **Failed.** `umount` returns while the old process still stops its HTTP server. A process now waits up to 5 s for its metrics port |
| `mount -o remount,ro` | **Failed** as an unknown option. Without an fstab line, mount(8) even ran `mount.fuse`, because the kernel lists the type `fuse.firn`. The helper now has that name too |

`x-systemd.automount` could not be tried in the container.

## Files as people save them

Of 29 generated variants of a configuration and 12 of a path list, each gave the clean result or an error with its line
or key, except the empty list, which does nothing. The variants lacked one case, found by reading: `firn rm` accepts
missing paths, so a list exported from a spreadsheet, with quotes or further columns, removed nothing and exited with 0.
Such a line is now refused if its first field exists.

A second pass had 24 variants of a list saved as a table, and 59 of a manifest. No manifest was misread. But a path in
another letter case or Unicode form is a missing path, which `firn rm` skipped in silence. It now reports how many paths
of a list did not exist.
