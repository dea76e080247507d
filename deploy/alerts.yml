# Example alerts. monitoring.md and runbook.md are in /usr/share/doc/firn/docs/operators.
groups:
  - name: firn
    rules:
      - alert: FirnNodeDown
        expr: up{job="firn"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: runbook.md#a-dead-node
      - alert: FirnShardNotServing
        expr: count by (shard) (firn_replica_term{shard!="0"}) unless count by (shard) (firn_shard_files)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no serving leader"
          runbook: runbook.md#a-dead-node
      - alert: FirnShardDegraded
        expr: sum by (shard) (firn_replica_is_current) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} current replicas"
          runbook: runbook.md#a-dead-node
      - alert: FirnReplicaLagging
        expr: >
          firn_replica_applied_index < on (shard) group_left max by (shard) (firn_replica_applied_index offset 1m)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over a minute behind in shard {{ $labels.shard }}"
          runbook: runbook.md#a-dead-node
      - alert: FirnChangeLogStalled
        expr: firn_shard_change_log_bytes > firn_shard_change_log_limit_bytes / 2 and firn_shard_change_log_limit_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The change log of shard {{ $labels.shard }} has reached half of its limit"
          runbook: runbook.md#a-stalled-change-log-consumer
      - alert: FirnChangeLogGap
        expr: firn_shard_has_change_log_gap == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has dropped changes that a consumer has not cleared"
          runbook: runbook.md#a-stalled-change-log-consumer
      - alert: FirnRepairBacklog
        expr: firn_data_pending_repairs > 0 or firn_archive_pending_repairs > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still has {{ $value }} copies to repair"
          runbook: runbook.md#a-dead-node
      - alert: FirnInventoryIncomplete
        expr: firn_data_is_reconciling > 0 or firn_archive_is_reconciling > 0
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not know yet which copies it lacks"
          runbook: runbook.md#a-dead-node
      - alert: FirnScrubBehind
        expr: firn_data_scrub_lag_seconds > 0 or firn_archive_scrub_lag_seconds > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind its scrub period"
          runbook: runbook.md#a-late-scrub
      - alert: FirnCorruptionFound
        expr: >
          increase(firn_data_bad_chunks_found_total[1h]) > 0 or increase(firn_archive_bad_copies_found_total[1h]) >
          0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupted data; check its disk"
          runbook: runbook.md#a-dead-node
      - alert: FirnDataLost
        expr: firn_data_lost_chunks > 0 or firn_archive_lost_copies > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} copies that no node can rebuild; run firn fsck"
          runbook: runbook.md#lost-data
      - alert: FirnShardDisputed
        expr: firn_replica_is_disputed > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The replicas of shard {{ $labels.shard }} differ, and no majority decides"
          runbook: runbook.md#a-disputed-shard
      - alert: FirnReplicaRebuilt
        expr: increase(firn_replica_divergences_found_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had a damaged replica of shard {{ $labels.shard }}; check its disk and memory"
          runbook: runbook.md#a-corrupt-store
      - alert: FirnDataDiskFailing
        expr: firn_data_is_failing_writes > 0 or firn_data_failed_disk_count > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a disk that fails; run firn status"
          runbook: runbook.md#a-dead-node
      - alert: FirnDegradedReleaseAllowed
        expr: max(firn_maintenance_allows_degraded_release) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "Releases may rely on one archive copy; run firn maintenance set --degraded-release off"
          runbook: runbook.md#a-full-tier
      - alert: FirnRepackFailed
        expr: firn_archive_volumes_with_repack_error > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot empty {{ $value }} volumes; run firn volume list"
          runbook: runbook.md#a-bad-volume
      - alert: FirnArchiveStorageError
        expr: firn_archive_has_storage_error > 0 or firn_archive_unreadable_volume_count > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach some or all of its volumes; run firn status"
          runbook: runbook.md#a-bad-volume
      - alert: FirnSpoolNotStored
        expr: min_over_time(firn_archive_spooled_bytes[6h]) > 0 and increase(firn_archive_uploads_completed_total[6h]) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has stored no volume of its spool for 6 hours"
          runbook: runbook.md#a-bad-volume
      - alert: FirnFastTierNearlyFull
        expr: sum(max by (shard) (firn_shard_resident_bytes)) / max(firn_shard_fast_tier_capacity > 0) > 0.95
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The fast tier is {{ $value | humanizePercentage }} full"
          runbook: runbook.md#a-full-tier
      - alert: FirnDataDiskNearlyFull
        expr: firn_data_available_bytes / firn_data_total_bytes < 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          runbook: runbook.md#a-full-tier
      - alert: FirnArchiveNodeNearlyFull
        expr: firn_archive_available_bytes / firn_archive_total_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its archive space left"
          runbook: runbook.md#a-full-tier
      - alert: FirnArchivesFailing
        expr: delta(sum(max by (shard) (last_over_time(firn_shard_archives_failed_total[1h])))[1h:1m]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "Archives have failed in the last hour, so their files cannot be released"
          runbook: runbook.md#a-full-tier
      - alert: FirnNoMover
        expr: max(firn_shard_active_movers{shard="1"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No mover runs, so nothing is archived or restored"
          runbook: runbook.md#a-slow-restore
      - alert: FirnReaderWaiting
        expr: firn_shard_oldest_reader_wait_seconds > 1800
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A reader has waited {{ $value | humanizeDuration }} for a restore"
          runbook: runbook.md#a-slow-restore
      - alert: FirnQueueStalled
        expr: sum(firn_shard_actions_queued) > 0 and sum(firn_shard_actions_running) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} requests are queued and none runs"
          runbook: runbook.md#a-slow-restore
      - alert: FirnRestoresFailing
        expr: delta(sum(max by (shard) (last_over_time(firn_shard_restores_failed_total[1h])))[15m:1m]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "Restores have failed in the last 15 minutes"
          runbook: runbook.md#a-slow-restore
      - alert: FirnSlowMutations
        expr: >
          histogram_quantile(0.99, sum by (instance, le) (rate(firn_rpc_duration_seconds_bucket{side="server",
          method="Mutate"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of changes on {{ $labels.instance }} is {{ $value }} s"
          runbook: runbook.md#a-dead-node
      - alert: FirnSlowNode
        expr: firn_meta_impaired > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} leaves leadership to its peers: {{ $labels.reason }}"
          runbook: runbook.md#a-slow-node
      - alert: FirnSlowMoverOrArchive
        expr: max by (slow_node) (firn_shard_slow_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.slow_node }} gets no archives or restores because it is slow"
          runbook: runbook.md#a-slow-node
      - alert: FirnSlowClient
        expr: max by (client) (firn_shard_slow_clients) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The client {{ $labels.client }} answers late, and gets no leases"
          runbook: runbook.md#a-slow-client
      - alert: FirnCertificateExpiring
        expr: firn_certificate_expiry_time_seconds - time() < 30 * 86400
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: runbook.md#renewing-certificates
