# `status` reports a valid flattened copy after a restart

**Found by** an independent model-run test of the [refusal of missed copies](identified-flattened-copy-stayed-usable.md). The bug is open, and older than that refusal.

**Symptom.** The operator replaces a broker's key and revokes the old one, which the scanner's flattened copy rightly survives. Later the broker's grant ends only in the original's shard.
After their next restart, the copy's replicas report `revocation_incomplete` for it. The copy still appends. By reading, `shard copy-grants` skips it, since it uses the same list.

**Cause.** Each start compares all earlier revocations with the source shard's present state. `ListOriginals` omits an ancestor's replaced keys only while that ancestor is live,
and `FindMissedCopies` takes a revocation for harmless only while the original is live.

**What a fix needs.** The comparison must know whether the original outlived that revocation, and `keyhistory.History` records neither when nor why a grant ended.
Omitting the replaced keys of every ended ancestor was not tried: backfill entries take their issuer keys from the same function, and it could hide a copy that a revocation did miss.

**Test.** `TestFlattenedCopySurvivesARestartAfterItsBrokerEndedInAnotherShard` requires the append, and has an expected failure for the report.
