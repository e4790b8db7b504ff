# A row that is damaged on every surviving replica is not rebuilt

**Found by** an independent model-run test of randomly damaged disks.

**Symptom.** One of three disks was lost, and the other two had the same `.table` row damaged, with intact frames. Appends succeeded, but `status` kept reporting `compaction_failed`, and the third replica stayed stale.

**Cause.** The background repair uses only peers. It does not rebuild a row from the local frame.

**Fix.** None was attempted: a change to the repair could not have been tested independently in time. The bug is open.

**Test.** `TestRepairRebuildsARowThatIsDamagedOnEverySurvivingReplica` in `test`, expected to fail. It erases nothing, so `status` reports the row as `corrupt_data`: `compaction_failed` also needs an erasure that no background compaction has finished.
