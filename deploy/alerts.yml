# Prometheus alert rules. Scrape each node's monitoring_address as job "chainlog-node", and each
# view as job "chainlog-view". Every runbook is a section of a page in docs/.
groups:
  - name: chainlog-nodes
    rules:
      - alert: ChainlogShardHasNoLeader
        # The series end when all replicas are down, so the shards are those of the last day.
        expr: group by (shard) (present_over_time(chainlog_shard_is_leader[1d])) unless on (shard) chainlog_shard_is_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader and refuses appends."
          runbook: docs/reference/recovery.md#a-shard-refuses-appends
      - alert: ChainlogProcessDown
        expr: up{job=~"chainlog-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} of job {{ $labels.job }} does not answer."
          runbook: docs/guides/manage-nodes.md#a-node-is-down
      - alert: ChainlogPeerUnreachable
        expr: chainlog_peer_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach node {{ $labels.peer }}."
          runbook: docs/guides/manage-nodes.md#a-node-is-down
      - alert: ChainlogReplicaLags
        expr: chainlog_shard_replica_lag > 100000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} of {{ $labels.shard }} is {{ $value }} positions behind."
          runbook: docs/guides/troubleshoot.md#appends-are-slow
      - alert: ChainlogHistoryLacksACopy
        expr: chainlog_shard_first_position > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} lacks {{ $labels.shard }} below position {{ $value | printf "%.0f" }}; replace no other disk.'
          runbook: docs/guides/troubleshoot.md#a-range-has-too-few-copies
      - alert: ChainlogHistoryLacksAMajority
        expr: avg by (shard) (chainlog_shard_first_position > bool 1) >= 0.5
        labels: {severity: critical}
        annotations:
          summary: "At most half of the running replicas of {{ $labels.shard }} hold its whole history."
          runbook: docs/guides/troubleshoot.md#a-range-has-too-few-copies
      - alert: ChainlogAppendsAreSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(chainlog_append_duration_seconds_bucket[5m]))) > 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of appends on {{ $labels.instance }} take {{ $value | humanizeDuration }}."
          runbook: docs/guides/troubleshoot.md#appends-are-slow
      - alert: ChainlogNodeOverloaded
        expr: sum by (instance) (rate(chainlog_appends_overloaded_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses appends as overloaded."
          runbook: docs/guides/troubleshoot.md#appends-are-slow
      - alert: ChainlogDiskFull
        expr: chainlog_node_problem{code="disk_full"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
          runbook: docs/guides/troubleshoot.md#a-disk-is-full
      - alert: ChainlogDiskFillsUp
        expr: predict_linear(chainlog_disk_free_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 3 days."
          runbook: docs/guides/troubleshoot.md#a-disk-is-full
      - alert: ChainlogCorruptData
        expr: chainlog_shard_problem{code="corrupt_data"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not repaired damaged data of {{ $labels.shard }}."
          runbook: docs/guides/manage-nodes.md#a-disk-is-lost-or-corrupt
      - alert: ChainlogObjectLost
        expr: chainlog_shard_problem{code="object_lost"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds no valid object for evicted records of {{ $labels.shard }}."
          runbook: docs/guides/troubleshoot.md#an-object-is-lost
      - alert: ChainlogArchiveIsBehind
        expr: min by (shard) (chainlog_shard_archive_age_seconds and on (instance, shard) chainlog_shard_is_leader == 1) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The loss of all disks would lose the last {{ $value | humanizeDuration }} of {{ $labels.shard }}."
          runbook: docs/reference/object-store.md#the-store-as-a-backup
      - alert: ChainlogWitnessConflict
        expr: chainlog_node_problem{code="witness_conflict"} == 1
        labels: {severity: critical}
        annotations:
          summary: "A witness holds a head that a shard on {{ $labels.instance }} does not extend."
          runbook: docs/reference/witnesses.md#how-cosignatures-are-collected
      - alert: ChainlogWitnessDoesNotCosign
        expr: max by (shard, witness) (chainlog_witness_cosigning) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.witness }} has not cosigned {{ $labels.shard }} for an hour."
          runbook: docs/reference/witnesses.md#how-cosignatures-are-collected
      - alert: ChainlogProblem
        expr: chainlog_node_problem{code!~"disk_full|witness_conflict"} == 1 or chainlog_shard_problem{code!~"corrupt_data|object_lost"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}; 'chainlog status' says what to do."
          runbook: docs/guides/create-a-country.md#check-the-country
      - alert: ChainlogErasureIsLate
        expr: chainlog_shard_erasure_backlog_targets > 0 and changes(chainlog_shard_compacted_position[3m]) == 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has held erased content of {{ $labels.shard }} for over an hour."
          runbook: docs/guides/troubleshoot.md#erasure-is-late
      - alert: ChainlogCertificateExpires
        expr: chainlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/guides/certificates-and-networks.md#renew-a-certificate
      - alert: ChainlogGrantExpires
        # An issuer's grant gets more notice, because every grant below it ends with it and needs a renewal too.
        expr: >-
          min by (shard, role, grant) (chainlog_grant_expiry_timestamp_seconds{role="issuer"}) - time() < 30 * 86400
          or min by (shard, role, grant) (chainlog_grant_expiry_timestamp_seconds{role="leaf"}) - time() < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Grant {{ $labels.grant }} of {{ $labels.shard }} expires in {{ $value | humanizeDuration }} and has no renewal."
          runbook: docs/guides/manage-keys.md#renew-a-grant
  - name: chainlog-views
    rules:
      - alert: ChainlogIntegrityAlarm
        expr: increase(chainlog_view_alarms_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "View {{ $labels.instance }} received data of {{ $labels.shard }} that does not verify."
          runbook: docs/guides/troubleshoot.md#a-view-raises-an-alarm
      - alert: ChainlogIntegrityFailure
        expr: chainlog_integrity_failure == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped after a fork or another integrity failure."
          runbook: docs/guides/troubleshoot.md#a-view-raises-an-alarm
      - alert: ChainlogViewIsStale
        expr: chainlog_view_position < on (shard) group_left max by (shard) (chainlog_shard_head_position offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "View {{ $labels.instance }} is more than 2 minutes behind {{ $labels.shard }}."
          runbook: docs/guides/troubleshoot.md#a-view-is-behind
