# Alerts stayed silent

**Found by.** An independent model-run test of monitoring.

**Symptom.** No alert fired for a view's fork, or for a shard whose replicas were all down. Late erasure fired after two hours. Free space and shard
size had no metric.

**Cause.** The view exited before a scrape, the leader rule needed a series that had vanished, and the erasure rule waited too long.

**Fix.** A view or relay keeps reporting its fork. The leader rule remembers shards for a day, and the erasure rule waits one hour. `disk_free_bytes`
and `shard_bytes` are new.

**Test.** `test/promises.TestViewAndRelayKeepReportingTheForkThatStoppedThem`, `test/commands.TestAlertsAndDashboardUseExistingMetricsAndRunbooks`,
`deploy/alerts_test.yml`.

**Cost.** With `--metrics-listen`, a view or relay stays up and unready after a fork. Operators must reload the rules.
