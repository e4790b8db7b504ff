# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a failover is silent, and a shard without a leader is not
    interval: 30s
    input_series:
      - {series: 'chainlog_shard_is_leader{instance="a", shard="nl/rtm"}', values: 1 1 0 0 0 0 0 0 0}
      - {series: 'chainlog_shard_is_leader{instance="b", shard="nl/rtm"}', values: 0 0 0 1 1 1 0 0 0}
    alert_rule_test:
      - {eval_time: 90s, alertname: ChainlogShardHasNoLeader, exp_alerts: []}
      - eval_time: 4m
        alertname: ChainlogShardHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, shard: nl/rtm}
            exp_annotations:
              summary: Shard nl/rtm has no leader and refuses appends.
              runbook: docs/reference/recovery.md#a-shard-refuses-appends
  - name: one backfill is a warning, and a second is critical
    interval: 1m
    input_series:
      - {series: 'chainlog_shard_first_position{instance="a", shard="nl/rtm"}', values: 4250009+0x3}
      - {series: 'chainlog_shard_first_position{instance="b", shard="nl/rtm"}', values: 1 1 1 4250100}
      - {series: 'chainlog_shard_first_position{instance="c", shard="nl/rtm"}', values: 1+0x3}
    alert_rule_test:
      - eval_time: 2m
        alertname: ChainlogHistoryLacksACopy
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, shard: nl/rtm}
            exp_annotations:
              summary: a lacks nl/rtm below position 4250009; replace no other disk.
              runbook: docs/guides/troubleshoot.md#a-range-has-too-few-copies
      - {eval_time: 2m, alertname: ChainlogHistoryLacksAMajority, exp_alerts: []}
      - eval_time: 3m
        alertname: ChainlogHistoryLacksAMajority
        exp_alerts:
          - exp_labels: {severity: critical, shard: nl/rtm}
            exp_annotations:
              summary: At most half of the running replicas of nl/rtm hold its whole history.
              runbook: docs/guides/troubleshoot.md#a-range-has-too-few-copies
  - name: only the view that has stopped is stale
    interval: 1m
    input_series:
      - {series: 'chainlog_shard_head_position{instance="a", shard="nl/rtm"}', values: 0+1000x12}
      - {series: 'chainlog_view_position{instance="current", shard="nl/rtm"}', values: 0+990x12}
      - {series: 'chainlog_view_position{instance="stopped", shard="nl/rtm"}', values: 500+0x12}
    alert_rule_test:
      - eval_time: 10m
        alertname: ChainlogViewIsStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: stopped, shard: nl/rtm}
            exp_annotations:
              summary: View stopped is more than 2 minutes behind nl/rtm.
              runbook: docs/guides/troubleshoot.md#a-view-is-behind
  - name: a backlog is late only if compaction makes no progress
    interval: 1m
    input_series:
      - {series: 'chainlog_shard_erasure_backlog_targets{instance="busy", shard="nl/rtm"}', values: 5+0x90}
      - {series: 'chainlog_shard_compacted_position{instance="busy", shard="nl/rtm"}', values: 0+10x90}
      - {series: 'chainlog_shard_erasure_backlog_targets{instance="stuck", shard="nl/rtm"}', values: 5+0x90}
      - {series: 'chainlog_shard_compacted_position{instance="stuck", shard="nl/rtm"}', values: 7+0x90}
    alert_rule_test:
      - {eval_time: 50m, alertname: ChainlogErasureIsLate, exp_alerts: []}
      - eval_time: 70m
        alertname: ChainlogErasureIsLate
        exp_alerts:
          - exp_labels: {severity: critical, instance: stuck, shard: nl/rtm}
            exp_annotations:
              summary: stuck has held erased content of nl/rtm for over an hour.
              runbook: docs/guides/troubleshoot.md#erasure-is-late
  - name: a witness conflict alerts at once, and not again as a general problem
    interval: 1m
    input_series:
      - {series: 'chainlog_node_problem{instance="a", code="witness_conflict"}', values: 0 1+0x20}
    alert_rule_test:
      - {eval_time: 30s, alertname: ChainlogWitnessConflict, exp_alerts: []}
      - eval_time: 1m
        alertname: ChainlogWitnessConflict
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, code: witness_conflict}
            exp_annotations:
              summary: A witness holds a head that a shard on a does not extend.
              runbook: docs/reference/witnesses.md#how-cosignatures-are-collected
      - {eval_time: 15m, alertname: ChainlogProblem, exp_alerts: []}
  - name: a witness alerts only after an hour without a cosignature for any replica
    interval: 1m
    input_series:
      - {series: 'chainlog_witness_cosigning{instance="a", shard="nl/rtm", witness="silent"}', values: 0+0x70}
      - {series: 'chainlog_witness_cosigning{instance="b", shard="nl/rtm", witness="silent"}', values: 0+0x70}
      - {series: 'chainlog_witness_cosigning{instance="a", shard="nl/rtm", witness="working"}', values: 0+0x70}
      - {series: 'chainlog_witness_cosigning{instance="b", shard="nl/rtm", witness="working"}', values: 1+0x70}
    alert_rule_test:
      - {eval_time: 50m, alertname: ChainlogWitnessDoesNotCosign, exp_alerts: []}
      - eval_time: 65m
        alertname: ChainlogWitnessDoesNotCosign
        exp_alerts:
          - exp_labels: {severity: warning, shard: nl/rtm, witness: silent}
            exp_annotations:
              summary: silent has not cosigned nl/rtm for an hour.
              runbook: docs/reference/witnesses.md#how-cosignatures-are-collected
  - name: a shard has no leader when the series of all its replicas end
    interval: 30s
    input_series:
      - {series: 'chainlog_shard_is_leader{instance="a", shard="nl/rtm"}', values: 1 1 stale}
    alert_rule_test:
      - eval_time: 20m
        alertname: ChainlogShardHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, shard: nl/rtm}
            exp_annotations:
              summary: Shard nl/rtm has no leader and refuses appends.
              runbook: docs/reference/recovery.md#a-shard-refuses-appends
  - name: erasure is late one hour after the last compaction
    interval: 1m
    input_series:
      - {series: 'chainlog_shard_erasure_backlog_targets{instance="a", shard="nl/rtm"}', values: 5+0x90}
      - {series: 'chainlog_shard_compacted_position{instance="a", shard="nl/rtm"}', values: 0+10x10 100+0x80}
    alert_rule_test:
      - {eval_time: 69m, alertname: ChainlogErasureIsLate, exp_alerts: []}
      - eval_time: 74m
        alertname: ChainlogErasureIsLate
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, shard: nl/rtm}
            exp_annotations:
              summary: a has held erased content of nl/rtm for over an hour.
              runbook: docs/guides/troubleshoot.md#erasure-is-late
  - name: a view that stopped before its first scrape alerts, and so does only the disk that fills up
    interval: 1m
    input_series:
      - {series: 'chainlog_integrity_failure{instance="v"}', values: 1+0x40}
      - {series: 'chainlog_disk_free_bytes{instance="fast"}', values: 1000000-1000x40}
      - {series: 'chainlog_disk_free_bytes{instance="slow"}', values: 1000000-10x40}
    alert_rule_test:
      - eval_time: 40m
        alertname: ChainlogIntegrityFailure
        exp_alerts:
          - exp_labels: {severity: critical, instance: v}
            exp_annotations:
              summary: v has stopped after a fork or another integrity failure.
              runbook: docs/guides/troubleshoot.md#a-view-raises-an-alarm
      - eval_time: 40m
        alertname: ChainlogDiskFillsUp
        exp_alerts:
          - exp_labels: {severity: warning, instance: fast}
            exp_annotations:
              summary: The disk of fast will be full within 3 days.
              runbook: docs/guides/troubleshoot.md#a-disk-is-full
  - name: the archive is behind by its leader's age
    interval: 1m
    input_series:
      - {series: 'chainlog_shard_is_leader{instance="a", shard="nl/rtm"}', values: 1+0x6}
      - {series: 'chainlog_shard_archive_age_seconds{instance="a", shard="nl/rtm"}', values: 2 3 0 30 30 30 30}
      - {series: 'chainlog_shard_archive_age_seconds{instance="isolated", shard="nl/rtm"}', values: 0+0x6}
    alert_rule_test:
      - {eval_time: 2m, alertname: ChainlogArchiveIsBehind, exp_alerts: []}
      - eval_time: 5m
        alertname: ChainlogArchiveIsBehind
        exp_alerts:
          - exp_labels: {severity: critical, shard: nl/rtm}
            exp_annotations:
              summary: The loss of all disks would lose the last 30s of nl/rtm.
              runbook: docs/reference/object-store.md#the-store-as-a-backup
  - name: an issuer's grant gets 30 days of notice and a leaf 7, once for all replicas and until the renewal
    interval: 1m
    input_series:
      - {series: 'chainlog_grant_expiry_timestamp_seconds{instance="a", shard="nl/rtm", role="issuer", grant="2"}', values: 1728900+0x20 stale}
      - {series: 'chainlog_grant_expiry_timestamp_seconds{instance="b", shard="nl/rtm", role="issuer", grant="2"}', values: 1728900+0x20 stale}
      - {series: 'chainlog_grant_expiry_timestamp_seconds{instance="a", shard="nl/rtm", role="leaf", grant="3"}', values: 1728900+0x30}
      - {series: 'chainlog_grant_expiry_timestamp_seconds{instance="a", shard="nl/ams", role="issuer", grant="2"}', values: 3456000+0x30}
      - {series: 'chainlog_grant_expiry_timestamp_seconds{instance="a", shard="nl/ams", role="leaf", grant="4"}', values: 173700+0x20 stale}
    alert_rule_test:
      - eval_time: 15m
        alertname: ChainlogGrantExpires
        exp_alerts:
          - exp_labels: {severity: warning, shard: nl/rtm, role: issuer, grant: "2"}
            exp_annotations:
              summary: Grant 2 of nl/rtm expires in 20d 0h 0m 0s and has no renewal.
              runbook: docs/guides/manage-keys.md#renew-a-grant
          - exp_labels: {severity: warning, shard: nl/ams, role: leaf, grant: "4"}
            exp_annotations:
              summary: Grant 4 of nl/ams expires in 2d 0h 0m 0s and has no renewal.
              runbook: docs/guides/manage-keys.md#renew-a-grant
      - {eval_time: 25m, alertname: ChainlogGrantExpires, exp_alerts: []}
