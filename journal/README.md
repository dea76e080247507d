# The journal

Each file records one decision: the problem, the options with their measurements, the failed attempts and the choice. An entry describes
the code of its date, and the [manual](../docs/README.md) describes the present. [Where the system stands](weakest-points.md) lists what is open, and
[bugs/](bugs/) has a short file for each fixed bug, and for the open ones whose titles begin with "Open:".

## Namespace and transactions

- [The first decisions](architecture.md): the log replicates commands, sessions belong to a shard, and Firn has its own coroutine types.
- [Cross-shard transactions](transactions.md): one step language serves two-phase commit, and files first try a one-round commit.
- [Calls that have ended](ended-calls.md): attempts expire, and another client's conflicting access rejects them.
- [Directory placement](directory-placement.md): the top three levels and the directories of parallel jobs are spread over the shards.
- [Split directories](split-directories.md): a directory gets hidden partitions once, and no name moves.
- [Inheritance](inheritance.md): the entry that adds a name decides what the inode takes from its directory.
- [Overload](overload.md): a busy shard queues requests and reports progress, instead of refusing them.
- [From a FID to its paths](path-lookup.md): an inode records only its parent directories.
- [Extended attributes, ACLs and holes](xattrs-and-holes.md): an inode without attributes does not grow, and an extent without data is a hole.
- [Access times](access-times.md): an open updates the time by a log entry for which nobody waits.
- [Times of buffered writes](write-attributes.md): the writer's clock gives the mtime, within bounds that the shard sets.

## Leases and locks

- [The order of waits](order-of-waits.md): waits have ranks, and each wait against that order has a timeout.
- [Recorded waits](recorded-waits.md): suspected cycles and long waits, tried again.
- [Leases](leases.md): a change commits first and revokes second, and only replies wait.
- [Paused and slow clients](slow-clients.md): a silent client costs one session lease, and a slow one gets no leases.
- [Contended directories](contended-directories.md): leases that would be revoked unused are not granted.
- [Directories of one writer](own-directories.md): a client knows the absent names of a directory that it has created.
- [Subscriptions](directory-subscriptions.md): the shard announces added names, which saves lookups under the kernel's locks.
- [Polls](polls.md): a shard with many sessions holds each poll longer.
- [File locks](file-locks.md): they are records in the shard's log, so they survive a failover.
- [`ETXTBSY` across mounts](executed-files.md): a handle records execution, and a query confirms it.

## Replication and membership

- [Disks that go back in time](raft-incarnations.md): each start is a random incarnation, and votes are collected twice.
- [The write-ahead log](write-ahead-log.md): all shards of a node share one log.
- [The log's write path](disk.md): `pwrite` and `fdatasync` into a file that was prepared page by page.
- [RocksDB](key_value_store.md): wrappers hide a full disk from it, and expose the read errors that its iterators discard.
- [State checks](state-checks.md): replicas compare digests of key ranges, and the majority decides.
- [Comparing outcomes](outcome-comparison.md): a follower applies each entry before the leader answers, and copies wait for a pass.
- [Failover](failover.md): a session lease of 1 s bounds a new leader's wait.
- [Slow metadata nodes](slow-nodes.md): each node compares itself with its peers, and hands over its shards.
- [Membership](membership.md): each node follows a replicated cluster map, and epochs order the moves.
- [Planned and long outages](maintenance.md): their settings are in the cluster map, so they need no restart.

## Data nodes

- [The chunk store](chunk_store.md): small chunks share segments, and a large one has its own.
- [Small files](small-files.md): their content is stored in the shard.
- [Uncommitted chunks in a drain](uncommitted-chunks.md): the shards fence a placement before it is dropped.
- [Many disks in one node](data-disks.md): the node chooses the disk, and the cluster map places chunks by capacity.
- [Two data nodes down](two-data-nodes-down.md): writes go to the next nodes in the placement order.
- [Inventories](inventories.md): indexes and digests keep the comparisons from growing with the cluster.
- [Slow storage nodes and movers](slow-storage.md): movers probe their links, and the scheduler avoids slow routes.

## Archives and restores

- [The coordinator's records](hsm-coordinator.md): a file has one action record, and its inode stores failures.
- [Scheduling drives](hsm-scheduling.md): one scheduler without durable state assigns whole volumes.
- [Blocked readers against bulk restores](drive-thrashing.md): readers get a bounded share of the drives.
- [The archive service](archive_service.md): a simulated drive books its mounts, seeks and transfers on a timeline.
- [Back ends](archive-backends.md): a local spool holds volumes in front of a site's command or S3.
- [Faults of back ends](archive-backend-faults.md): an error or a silence never counts as health or completeness.
- [Errors of the medium](errors-are-not-absence.md): a copy counts as absent only on a disk with the node's marker.
- [Full redundancy](archive-redundancy.md): a second copy is added before an only one moves.
- [Repacking](repacking.md): the archive node moves copies through its repair path.
- [Holes in the archive](sparse-archives.md): the mover packs a sparse file.
- [Estimating a restore](restore-estimate.md): the estimate counts mounts, seeks and transfers for each volume.
- [Mounts that refuse restores](refused-restores.md): their reads fail with `ENOMEDIUM`.
- [Importing one object for each file](site-objects.md): a site's existing archive is read through its back end.
- [Repeated imports](repeated-imports.md): a record of each line outlasts its path.
- [Importing without checksums](unknown-checksums.md): a reserved value marks them, and the first restore is archived again.

## Policies and tools

- [Tiering](tiering.md): the policy's queues are in the shards, without a second database.
- [Files that may not be released](unreleasable-files.md): a user's `norelease` counts toward the pin limit.
- [Write limits](write-limits.md): each shard gets a share of the free space, so concurrent commits stay within the capacity.
- [Staging](staging.md): a request is a set of pins with an id, granted whole or not at all.
- [Quotas](quotas.md): each shard counts usage as it applies its log, and enforcement adds no request.
- [Undelete](undelete.md): the deletion record is on the inode's shard, where one log orders it with the purge.
- [Tree queries](tree-queries.md): the mount keeps the queue of directories, and the shards read them in batches.
- [The change log](change-log.md): each shard numbers its records, and readers merge them by time.
- [Classes](classes.md): a walk on the servers, and why expiry trusts neither the atime nor the wall clock.
- [Evidence for expiry](expiry-evidence.md): a clock that stops in any shard's outage, and protections that outlast releases, undeletes and restores.
- [Users' deletion queues](deletion-queues.md): one user's removals evict no other user's undelete records.
- [The control channel](control-channel.md): `firn` runs jobs in the mount through an ioctl on an open directory.
- [`fsck`](fsck.md): it compares sums of hashes, so it runs online in little memory.

## Recovery and operations

- [Empty or old metadata](metadata-history.md): storage nodes remember a shard's history, and a shard that lacks it halts.
- [Backups](backup.md): markers on transactions give a consistent snapshot, and backups share unchanged pages.
- [Recovery features in combination](recovery-acceptance.md): trials of undelete, quotas, repacks and backups together.
- [Rolling upgrades](rolling-upgrades.md): a feature level is first required of all nodes, and then activated.
- [Replacing a mount](takeover.md): the old process drains its requests, and passes on its state and `/dev/fuse`.
- [A stored cluster as a test](stored-cluster.md): data directories of earlier versions guard the formats.
- [Key rotation](key-rotation.md): processes reload their certificates while they run.
- [Packaging](deployment.md): the package holds the tested executable and one systemd unit template for all roles.
- [The local cluster](local-cluster.md): `firn cluster` has no supervisor, and finds its processes in `/proc`.
- [Metrics](metrics.md): a scrape reads the process's own status, so there is no global registry.

## The mount and the kernel

- [Kernel caching](kernel-caching.md): the kernel caches the names of directories, and by default not those of files.
- [Directory nodes](directory-nodes.md): a directory that another mount has moved gets a new kernel inode.
- [The page cache](page-cache.md): notifications raise a file's size, and a loopback call lowers it.
- [Page faults on released data](page-faults.md): the fault fails, and `ptrace` stops the thread until the restore ends.
- [Kernel lock queues](lock-queues.md): a probe joins each slow queue to enforce the 30 s bound.
- [One budget for an outage](outage-budget.md): stalled requests share a deadline, whichever locks their waiters need.
- [Path walks](path-walks.md): the kernel checks permissions, and leases answer its requests.
- [Caller inspection](caller-inspection.md): what the mount reads in `/proc`, and how it avoids that on ordinary calls.
- [Untraceable callers](untraceable-callers.md): callers outside the PID namespace are refused, and untraceable ones get a slow path.
- [File I/O in the client](client-file-io.md): the write buffer is a log, not a block cache.
- [Outdated dirty pages](outdated-dirty-pages.md): a writeback asks the leader for the changes since its page was filled.
- [Unknown append flags](append-flag.md): a second writer's open recalls the first, so no append replaces data.
- [Uncommitted buffers](recall-timeouts.md): a call that goes on without a buffer leaves a record, which the writer's `close` reports.
- [Thousands of writers](thousands-of-writers.md): commits skip other writers' handles, and share revocations and queries.
- [io_uring](io-uring.md): on a kernel that loses the file position, the affected requests are refused.
- [FUSE opcodes](fuse-opcodes.md): the mount answers each opcode that it does not implement with `ENOSYS`.
- [FIFOs and sockets](special-files.md): their modes are enforced although no `OPEN` reaches the mount.
- [Dividing two classes](mount-classes.md): the file handlers and the page cache became small classes with asserted states.
- [Edge cases](mount-edge-cases.md): the mount's timers and rare cases, for reference.

## Speed

- [The benchmark](benchmark_design.md): it is an open loop, and checks every answer.
- [The baseline](baseline.md): the first version held 6,901 operations a second.
- [The runs of the main job](main-job-runs.md) and [earlier figures](earlier-figures.md): all measurements, in order.
- [The main job's roofline](main-job-speed.md): what limits the rate, one change at a time.
- [The cost of the fixes of 0.4.0](cost-of-0.4.0-fixes.md): they added about 5% of CPU time.
- [The cost of the fixes after 0.4.0](cost-of-0.5.0-fixes.md): half again the median latency of the main job.
- [The event loop](event_loop.md): it uses epoll directly, and polls before it sleeps.
- [The network](network.md): TLS works on memory buffers, and handshakes have their own threads.
- [The request path](request-path.md): an output thread makes the mount's waking system calls.
- [Variants of that path](request-path-variants.md): no scheduling variant reached the goal, because kernel locks limit the rate.
- [A short commit](short-commit.md): followers' log threads receive and acknowledge entries directly.
- [The mount's loop](mount-loop.md): one event loop limited the main job, and offloading its system calls did not help.
- [The main job's p99](main-job-tail.md): requests queued at a loop that had stopped polling.
- [Ten variants at the standard size](main-job-variants.md): switched by the clock within one run; none gained.
- [Reader threads](reader-threads.md): they answer permission checks from cached replies.
- [The CPU time of a request](request-cost.md): the aim of 40 µs was missed.
- [The shard's thread](shard-thread.md): applying an entry became cheaper, but one directory missed its goal.
- [The store's cache](store-cache.md): a write-back cache in front of RocksDB absorbs overwritten keys.
- [A server's memory](server-memory.md): smaller memory tables and fewer allocator arenas keep it level.
- [What a restore costs the main job](restore-interference.md): data nodes pace their removals.
- [Restores beside the log](restore-writes.md): movers batch small chunks to share syncs.
- [Throughput limits](throughput-limits.md): CPU time limits the restores of small files.
- [Large transfers](streaming.md): they run on their own threads and connections.
- [Ordinary programs](ordinary-programs.md): their requests were counted, and removed where the guarantees allow.

## Scale

- [What grew with the namespace](scale.md): 1.5 billion files and 3,000 library clients.
- [The transport](transport.md): a client has one connection to each node, and busy ones get direct connections.
- [The figures at that size](scale-measurements.md), with failovers, slow nodes and an extrapolation.
- [Rates on 24 nodes](scale-network.md): the test network was the limit.
- [3,000 real mounts](main-job-3000-mounts.md): the main job on many machines, and the changes that it caused.

## Tests and reviews

- [System tests](system_tests.md): they inject faults from outside the release executable.
- [The duration of a test run](test-run.md): where the time went, and how workers are isolated.
- [The simulator](simulation.md): its checkers, the bugs that it found, and [two corrections of its model](simulator-model-corrections.md).
- [The mount in the simulator](kernel-model.md): the real mount runs on a model of the kernel.
- [The audit](audit.md): every run of the independent checker, and its findings.
- [The independent check of 0.4.0](final-check.md): a model's record of calls under faults, checked against each promise.
- [Final runs](final-runs.md): the reproducers of earlier bugs, the three failures at full size, and a fresh clone, for 0.4.0.
- [Conformance](conformance.md): what pjdfstest, xfstests and fsx found, and how to repeat them.
- [Sanitizers and fuzzers](sanitizers.md): their runs and findings.
- [Assumptions about dependencies](assumptions.md), and their [third review](assumptions-third-review.md): a model checked them against the sources.
- [Reviews of the source tree](design-review.md): a model's findings, and what became of them.
- [Changed tests](changed-tests-second-reading.md): a second model checked that none became weaker.
- [Reports without a test](unsettled-reports.md): suspected faults that could not be reproduced here.
- [The users' manual](manual.md): what was cut, and why the command reference is generated.
