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

## Third review

2027-01-08, model-labelled, by a model that wrote none of the product. It covered what came after commit `0176881`:
undelete, quotas, backups, repacking, path lookup and the mount's calls on itself. These were written at the same time,
so it looked for twins. It read the new commands and control jobs, the path resolver, the mount's own calls, the new
background tasks of a shard's leader, the repacker and most of `backup/`. It read only parts of the undelete walk and of
`meta/recovery/`, and not the new size logic of the page cache or the simulator's models.

The search for repeated lines since `872ef2c` found 48 pairs. One is equal to the letter, in a unit test; the others are
lists of fields, includes or constants. As before, the real repeats were shorter than six lines.

### Changed

No change below alters the product's behaviour. Testing them exposed one fault, an outdated claim of a storage node, which
`metadata-history.md` describes.

| Finding | Outcome |
| --- | --- |
| Five commands each opened a mount, started a job, polled it and prefixed its error. Two merged exit statuses alike. | `ControlJob::PollUntilIdle`, `PrefixError` and `CombineExitStatuses`. |
| `firn path` and `firn undelete` included the header of `firn hsm queue` for its JSON helpers. | They are in `cli/output`. |
| `/proc/self/mounts` was read in two files, and the control client also found mount points. | `cli/mount_table`. |
| The FUSE handler of the control channel selected among six jobs and ran two itself. Each job had to notify its reader at its end; one that forgot would have delayed its command by 200 ms. | `control/cluster_job` selects and notifies. |
| The set of transient error codes was written out eight times, three of them as named functions. | `common/transient_errors.h`. |
| Undelete and the recording of parents included the HSM coordinator to check a batch's size. | `meta/batch_size.h`. |
| The permission check for special files ran if the request's *log label* was "lookup". | `ReplyEntry` takes the kind of its reply. |
| "Recovery" meant an undelete and the loading of a backup, once within one function. | `Step.UndeleteSource`, `CheckUndelete`, `ApplyUndelete`. The field numbers are the same. |
| Handlers named `Prepare`, `Take`, `Read`, `Drop` and `List`, and other bare verbs. | The handlers have the names of their methods. |
| `restore_on_open` lacked the note that a switch needs. `Status::detail` had three undocumented meanings. | Documented in `config.h` and `common.proto`. |
| One of the simulator's planted bugs no longer matched the source, and a rename of this review outdated a second. CI runs none of them. | Both updated; `test_planted_bugs.py` compares all patterns with the source. The planted bugs themselves were not run again. |
| Test helpers for directories and file lists were written twice. Nine test files were missing from the manual. | `support/files.py`; the table is complete. |

`meta/namespace/undelete.h` included the transaction layer above it, and `check_includes.py` crashed on the unlisted
directory `meta/quota/`. Both were corrected by the work on those features while this review ran.

### Apparent twins that stay

| Twins | Why |
| --- | --- |
| `LockProber` reaches an inode by a file handle, and `ResizeCall` by a reserved name. | They share `OwnCall`. The name needs the root's lock, which may be the very queue that a probe measures. The handle needs `CAP_DAC_READ_SEARCH`, and right reads must not depend on a capability. |
| `ParentRecorder`, the count of usage, `ProjectPropagator` and `PolicyTimeCorrector` each work page by page on a leader. | Only a loop of five lines is common. One scans on the leader and calls other shards, one scans inside the log's apply so that the count is exact, one follows a durable queue, and one has no durable state. |
| `ResolvePaths` and the paths in a restore's report. | The second is built while no shard serves, from a scan that the restore needs anyway. The queue, fsck, quotas and `firn path` all use the first. |
| Three checks of who may see a path, in the reports of paths, quotas and the queue. | They are three documented rules. |
| `PrintTable` and the fixed columns of the queue, the volumes and undelete. | The first needs all rows; the others print millions as they arrive. |
| The repairer and the repacker. | They already share `CopyTransfer` and `ScanObjects`. |

Nothing new duplicates a library: pages use Zstandard, and hashes, numbers and options go through the existing ones.

### Left open

- `backup` depends on all of `meta`, for its method table, page format and table ids. `meta/server/` has 48 files, among
  them services of undelete, quotas and backups whose other halves are elsewhere: they need `LeaderCore` (finding 1).
- Method tables are in `cluster/`, in `meta/*/methods.h` and in `parent_recorder.h`.
- A quota job reports its error in fields of its own event, and the other jobs as a file event.
- `firn undelete --fid` is parsed by CLI11, and `firn path` by `ParseFid`, so a leading zero means octal only in the first.
- `Status::detail` still has five meanings, and `requires_last_link` still brings a kernel workaround into the log, where
  stored entries now keep it.
- `client/` and `fuse/` have one assertion between them, and few of over 380 durations are related by `static_assert`.
  Adding assertions just before an audit would risk crashes that no test has had time to show.
- `RenameLoopGuard`, `DirectoryFollower` and `FilePositionGuard` remain, with 550 lines. Removing any changes behaviour.
- The one-round commit has no measured gain (`main-job-runs.md`). This review measured nothing.
