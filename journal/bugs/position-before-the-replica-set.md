# No current replica could sign a head

**Found by.** Independent model-run tests of storage and of the operator's tools.

**Symptom.** A shard committed entries and published no head, with a clean `status`: after a restore to a position before its last
move, and after a node with an abandoned, longer history was replaced.

**Cause.** A set signs only from its start position. The restored shard was below it, and the move took its start from the highest
position of any replica, which was the abandoned one's.

**Fix.** A new registry change lowers the start of an open set. `recover` and `shard move` append it when the shard is below that
start. Beside a leader, only voting replicas count towards a shard's position. `status` reports `position_not_covered`, and
`head_stalled` for a leader whose head has not followed its records for 5 s.

**Tests.** `TestShardBeforeTheStartOfItsSetIsReportedAndRepaired` and `TestPositionIgnoresAnAbandonedHistory`.

**Cost.** Registry change type 11, which earlier versions cannot read.
