# Review of the source tree

2027-01-07. An independent review, by a model that wrote none of the product. It used the include graph, the file
sizes, a search for repeated lines, and a reading of the files named here; it did not read every file. The last
section says what became of each finding.

| Question | Answer |
| --- | --- |
| Does the layout show the architecture? | Mostly. Each process has a directory. `cluster/`, `meta/server/`, `fuse/` and `cli/` have each collected other jobs. |
| Do dependencies point one way? | Between modules, yes: the includes have no cycle, and match `CMakeLists.txt`. Inside `meta/`, no. |
| Has each file one job? | Nearly. No file in `src/` has more than 350 lines, but some classes span many files. |
| Is logic written twice? | Little. The search for six equal lines found only lines of the same shape. The repeats are in constants and patterns. |
| Does anything duplicate a library? | A few string functions. The coroutine types have a reason (`architecture.md`). |

## Findings, most important first

1. **Two commit protocols, and only one has a model.** `parallel_commit.cc` and `transaction_coordinator.cc` are one class
   in `meta/server/`, while `meta/txn/` holds little more than the intent table. The one-round path is safe only because
   of rules in the coordinator, the participant, `LeaderCore::Propose` and the state machine together. Move the
   coordinator and the participant into `txn/`, and add the path to `specs/intents.pml`.
2. **The layer with the most wrong answers is outside the simulator.** Every wrong answer in `audit.md` came from between
   the mount and the kernel. That logic is about 1,100 lines in seven parts of the flat `fuse/` directory
   (`kernel_cache`, `dentry_tracker`, `reply_monitor`, `stale_retries`, `lock_queue_monitor`, `fault_suspender`,
   `thread_status`), mixed with the request handlers. Give it a directory and one interface to the kernel and `/proc`,
   so that a model of the kernel can drive all of it.
3. **`meta/` has a cycle.** `state/policy_index.cc` includes `hsm/records.h` for `IsArchivedAndClean`, and `hsm/` includes
   `state/`. That function is a predicate on an inode and belongs in `state/`. `namespace/` also calls
   `hsm/transitions.h`, so `hsm/` is two layers: transitions below the namespace operations, and the leader's services
   and scheduler above them. Split it, and move `release_service` and `tiering_service` from `server/` to the upper half.
4. **Nothing enforces the direction.** All modules share the include root `src/`, so a wrong include of a header
   compiles. `cluster/` already breaks the rule that protocol code does not call the operating system: it holds
   `local_file` and `config_file`, and `meta/membership` and `admin` include the latter. Move the file access to
   `runtime/`, and have `scripts/lint` compare the includes with `CMakeLists.txt`.
5. **Retries have no common policy.** About 35 constants in as many files set a retry delay, under four names
   (`kRetryDelay`, `kRetryInterval`, `kErrorBackoff`, `kMaxBackoff`); `kErrorBackoff` is defined four times in `client/`.
   `shard_router.cc` and `channel.cc` each implement a randomized backoff, and the client's other loops have a fixed
   delay. One `Backoff` type in `io/` would let the 30 s bound be checked in one file.
6. **`rpc/` knows the cluster map.** `Network` stores a `pb::ClusterMap` and notifies its waiters, through a forward
   declaration of a message that belongs to the layer above. Put that state in `cluster/`, and give the transport only
   an interface that resolves and authorizes nodes.
7. **`raft::Core` is one class with about 50 fields**, whose methods are in six files. The short files hide that
   any of them can change any field. Group the leader's and the candidate's state in types that exist only in that role.
8. **The command layer holds product logic.** `cli/import/` has the manifest parser and the importer, and
   `fuse/control/` the tree walk, removal and queue report, which are operations of the client library. The simulator
   cannot reach them there. They belong in `admin/` and `client/`. The framing that `cli/` and `fuse/` share should not make
   one include the other's internals.
9. **Method groups are arithmetic.** `IsMapMethod` and the simulator's rank check classify a method by `id / 100`, so a new
   method silently inherits its neighbours' exemptions. Make the rank a field of `Method`.
10. **Small repeats and leftovers.**
    - `cli/import/manifest.cc` trims and splits strings by hand, although Abseil's strings are in use.
    - The mount table is parsed twice, in `control_client.cc` and in `local_cluster/mount_point.cc`.
    - The role names are listed in `config_file.cc` and again in `config_options.cc`.
    - `escape.cc` calls `protobuf::internal::IsStructurallyValidUTF8`, which is not a public interface.
    - The `if(EXISTS ...)` guards in `CMakeLists.txt` and the branch for a module without sources in `targets.cmake` are
      dead, and would hide a deleted `main.cc`.
    - `bench/src/` is the campaign, and should be named so.

## What was done

No change below alters behaviour.

| Finding | Changed | Left, and why |
| --- | --- | --- |
| 1 | | Both protocols stay: the one-round path needs the other for conflicts and directories. The coordinator and the participant use `LeaderCore`, which owns the state machine and so `txn/`. Moving them there would create a cycle. |
| 2 | | A directory alone gains nothing. The gain is a model of the kernel, and the wrong answers came exactly from wrong beliefs about the kernel, which a model would share. The audit on a real kernel remains the test. |
| 3 | `IsArchivedAndClean` is in `state/`. `hsm/` holds the transitions, and `coordinator/` the leader's half. | `release_service` and `tiering_service` stay in `server/`, for the reason of finding 1. |
| 4 | `local_file`, `LoadConfig` and `SaveConfig` are in `runtime/`. `scripts/check_includes.py` enforces the order of the modules and of the directories of `meta/`; it caught two planted includes. | |
| 5 | 18 constants became the four of `common/retry_delays.h`, with the same values. | No `Backoff` type. The router's delay grows linearly for one call, the channel's exponentially for one connection, and each is two lines. The other constants belong to one mechanism, such as elections, drives or the kernel's caches. The 30 s bound comes from deadlines, not from delays. |
| 6 | | `Network` is the one object for each loop that all routers share. Moving the map means passing a second object wherever a network goes, to remove one forward declaration. |
| 7 | | A rewrite of the consensus core risks more than it gains while no defect is traced to it. |
| 8 | `control/` is a module between the client library and `fuse/`, and `cli/` takes the framing from there. | The importer reads a stream on worker threads and prints its progress, so it is not protocol code. |
| 9 | | The ranges of ids are part of the wire format, and the simulator's monitor sees only ids. A field would need a table from id to method. |
| 10 | UTF-8 is validated by Boost.Locale. Role names are spelled once. The dead build conditions are gone. The campaign is in `bench/main_job/`. | The manifest trims only spaces, while Abseil strips all white space, and Debian's Abseil has a `string_view` of its own. The two readers of the mount table ask different questions of different files. |

A second search for repeated lines found 97 pairs, none equal to the letter. The 40 largest are lists of fields, options
or constants, two implementations of one interface over different messages, and two tests of one race. None was merged.

## Second review

2027-01-08, by another model that wrote none of the product. It read most of `fuse/` and `cli/`, and parts of `runtime/`,
`client/`, `cluster/`, `admin/` and `meta/`; not `raft/`, `mover/` or `archive/`. The search for repeated lines found 28
pairs in `src/`, none equal to the letter, and most of them lists of constants. The real repeats were too short for it.

| Finding | Outcome |
| --- | --- |
| `fuse/` had grown to 60 files in one directory (finding 2), and `request.cc` included the dispatcher above it. | Now `callers/`, `kernel/` and `handlers/`, in an order that `check_includes.py` enforces; it caught a planted include. There is still no model of the kernel. |
| `/proc/PID/stat` and the signal masks were parsed in `fuse/` and again in `cli/`. | `runtime/proc_files`. |
| Issuing a node's certificate was written three times, and the check for the reserved name twice. | One function each. |
| `cluster_command.cc` also queried and formatted the process list. | `local_cluster/process_list`. |
| Metaphors in names: book, borrow, steer, note, sighting. | Schedule, acquire, reconcile, track, lookup result. |
| `cluster/placement.h` holds queries of the configuration, while placement is in `cluster_map`. | Left: a new name would touch 30 files. |
| "Room" and "overdraft" in the client's byte budgets. | Left: those files were being changed for speed. |
| Findings 1, 6, 7 and 9 | Left, for the reasons above. |

### The manual and the input files

Every link, option, configuration key and metric name in `docs/` was compared with the product. The commands for a local
cluster, membership, import and the recovery of an index and a catalog were run, and the deployment on loopback addresses
from the unpacked package, without systemd. Wrong were the wire version, the default of `--meta-threads` in `--help`, the
meaning of `pinned_until`, the unmount of a dead mount, a missing step of the import, and the storage figures, which were
of an earlier design.

| Input | Variants | Same result | Refused with the cause | Empty, and treated so |
| --- | --- | --- | --- | --- |
| Path list | 12 | 9 | 2 | 1 |
| Manifest | 59 | 18 | 39 | 2 |
| Configuration | 29 | 14 | 15 | |

None was misread. One message, for `format_version = "1"`, did not name its cause until it was corrected.

### The three weakest points

1. **The mount infers what the kernel is doing.** It reads its callers' system calls and memory, answers `ESTALE` to get
   another lookup, and stops threads with `ptrace`. That depends on kernel internals that differ between versions, is
   tested on one kernel and outside the simulator, and falls back silently for callers that `/proc` does not show.
   Every fault of this review was there.
2. **A restart costs availability.** With one of three replicas down, restarting a second stops the shard until the first
   returns or an operator decides. Shard 1 also holds the drive scheduler and the directory-move lock.
3. **The archive is a simulation.** No real tape has tested its interface, volumes are never repacked, and the read-back
   that permits a release goes through the page cache.
