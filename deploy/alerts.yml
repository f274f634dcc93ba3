# Prometheus alert rules for nodes scraped as job "qcommit". docs/runbook.md has the procedures.
# The thresholds assume the default --flush-interval and erase deadline.
groups:
  - name: qcommit
    # A store outage can fill the buffers within a minute, which is the default interval.
    interval: 5s
    rules:
      - alert: QcommitNotScraped
        expr: absent(up{job="qcommit"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is scraped, so the cluster's state is unknown."
          action: "Run qcommit status, and check the targets and the token of the scrape job."
      - alert: QcommitNodeDown
        expr: up{job="qcommit"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          action: "See Node loss in the runbook."
      - alert: QcommitPartitionWithoutLeader
        expr: qcommit_leaderless_replicas > 0 or qcommit_controller_unavailable_partitions > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $value }} partitions without a leader."
          action: "Run qcommit status, and restart the stopped replicas."
      - alert: QcommitReplicasMissing
        expr: max by (job) (qcommit_controller_underreplicated_groups) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have fewer than 3 live replicas, and stop at the next failure."
          action: "See Node loss in the runbook."
      - alert: QcommitBucketMismatch
        expr: qcommit_bucket_mismatch_partitions > 0 or increase(qcommit_republished_manifests_total[15m]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} disagrees with the bucket, or a manifest was deleted."
          action: "Run qcommit status, and see Old disks and Old bucket in the runbook."
      - alert: QcommitControllerWithoutLeader
        expr: max by (job) (qcommit_controller_is_leader) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The controller has no leader, so repair and balancing are stopped."
          action: "Run qcommit status, and restart the controller's replicas."
      - alert: QcommitCommitsSlow
        expr: >
          histogram_quantile(0.99, sum by (job, le)
            (rate(qcommit_request_duration_seconds_bucket{operation="write"}[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 write latency on the nodes is {{ $value | humanizeDuration }}."
          action: "Compare qcommit_wal_sync_seconds and qcommit_entry_stage_seconds between the nodes."
      - alert: QcommitRequestsFailing
        expr: >
          sum by (job, code)
            (rate(qcommit_request_errors_total{code=~"unavailable|outcome_unknown|store_unavailable"}[2m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} requests per second fail with {{ $labels.code }}."
          action: "Run qcommit status."
      - alert: QcommitFlushBacklog
        expr: qcommit_oldest_unflushed_seconds > 40
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a commit unflushed for {{ $value | humanizeDuration }}."
          action: "See Store outage in the runbook."
      - alert: QcommitBufferFilling
        # With a slow store, commits are throttled from 0.5.
        expr: >
          qcommit_buffer_fill_ratio > 0.4
            or (qcommit_buffer_fill_ratio and qcommit_buffer_time_until_full_seconds < 3600
              and qcommit_oldest_unflushed_seconds > 20)
        for: 5s
        labels: {severity: warning}
        annotations:
          summary: "The buffer of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          action: "See Full buffer in the runbook."
      - alert: QcommitCommitsRefused
        expr: rate(qcommit_buffer_full_total[1m]) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses commits with buffer_full."
          action: "See Full buffer in the runbook."
      - alert: QcommitStoreDown
        expr: count by (job) (max by (job, instance) (qcommit_store_is_failing) == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Most store calls of {{ $value }} nodes fail. Commits continue until the buffers are full."
          action: "See Store outage in the runbook."
      - alert: QcommitStoreFailing
        expr: >
          sum by (job, instance) (rate(qcommit_store_errors_total[5m]))
            / sum by (job, instance) (rate(qcommit_store_calls_total[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the store calls of {{ $labels.instance }} fail."
          action: "See Store outage in the runbook."
      - alert: QcommitOverloaded
        expr: >-
          sum by (job) (rate(qcommit_overload_refusals_total[1m])) > 1
          or sum by (job) (rate(qcommit_overload_withheld_credits_total[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Overloaded nodes refuse {{ $value | humanize }} attempts per second, or withhold as many credits."
          action: "Lower the load, or add nodes."
      - alert: QcommitErasureOverdue
        expr: qcommit_oldest_pending_erasure_seconds > 86400
        labels: {severity: warning}
        annotations:
          summary: "Bytes removed {{ $value | humanizeDuration }} ago may still be in the bucket or on a disk."
          action: "Run qcommit status, which names the partition or the node."
      - alert: QcommitDataDamaged
        expr: qcommit_damaged_sessions > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found {{ $value }} sessions with damaged or missing objects."
          action: "See Damaged objects in the runbook."
      - alert: QcommitObjectsRepaired
        expr: increase(qcommit_scrub_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged or missing objects."
          action: "Find what changes the bucket, such as a lifecycle rule, and run qcommit verify."
      - alert: QcommitMaintenanceFailing
        expr: qcommit_maintenance_failing_partitions > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Compaction, deletion or the scrub fails in {{ $value }} partitions of {{ $labels.instance }}."
          action: "See Failing background work in the runbook."
      - alert: QcommitNoCapacityForFailure
        expr: avg_over_time(qcommit_controller_utilization_after_loss[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "After the loss of a {{ $labels.unit }}, the other nodes would lack the CPU for the present load."
          action: "Add nodes or cores. See Sizing in the deployment guide."
      - alert: QcommitNodeSlow
        expr: qcommit_node_is_slow > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other nodes, which lead its partitions."
          action: "qcommit status names the reason. Repair or replace the machine."
      - alert: QcommitConnectionLimit
        expr: rate(qcommit_client_connections_dropped_total{reason="limit"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $labels.protocol }} connections."
          action: "Use one SDK client per process, and reuse HTTP connections."
      - alert: QcommitCertificateExpiring
        expr: qcommit_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: "Run qcommit credentials renew, and copy node.crt to every node."
      - alert: QcommitTokenExpiring
        expr: min by (job) (qcommit_token_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A token expires in {{ $value | humanizeDuration }}."
          action: "Run qcommit credentials list-tokens, and replace the token if it is still needed."
  - name: qcommit-capacity
    rules:
      - alert: QcommitIndexGrowth
        expr: deriv(qcommit_index_bytes[1d]) * 14 * 86400 > qcommit_disk_available_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The session index of {{ $labels.instance }} will fill its disk within 14 days."
          action: "Enlarge the disks, add nodes, or set a retention."
      - alert: QcommitIndexLarge
        expr: qcommit_index_fill_ratio > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The index of {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its limit."
          action: "See Full index in the runbook."
      - alert: QcommitDiskLow
        expr: qcommit_disk_available_bytes + qcommit_buffered_bytes < 4 * 2^30 + qcommit_index_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has no room for a full buffer and a merge of its index."
          action: "See Full buffer in the runbook."
