# A row that is damaged on every surviving replica is not rebuilt

**Found by** an independent model-run test of randomly damaged disks.

**Symptom.** One of three disks was lost, and the other two had the same `.table` row damaged, with intact frames. Appends succeeded, but `status` kept reporting `compaction_failed`, and the third replica stayed stale.

**Cause.** The background repair uses only peers. It does not rebuild a row from the local frame.

**Fix.** The replica's own frames are a source of that repair: [One decision for each recovery](../decisions/recovery-decision.md).

**Test.** `TestRepairRebuildsARowThatIsDamagedOnEverySurvivingReplica`.
