# `status` reported a valid flattened copy after a restart

**Found by** an independent model-run test of the [refusal of missed copies](identified-flattened-copy-stayed-usable.md). The bug is older than that refusal.

**Symptom.** The operator replaces a broker's key and revokes the old one, which the scanner's flattened copy rightly survives. Later the broker's grant ends only in the original's shard.
After their next restart, the copy's replicas reported `revocation_incomplete` for it.

**Cause.** Each start compared all earlier revocations with the source shard's present state. A model test showed the same mistake for a key that the broker got after its reinstatement,
and for a scanner whose grant from another issuer ended later. In the other direction, a later grant to the scanner hid a copy that had been missed.

**Fix.** The history keeps the position of each key and of each `revoke` entry. `FindMissedCopies` asks which keys controlled the original's ancestors at the revocation's own position,
and whether the holder had another grant then. The copy's recorded issuer keys say which ancestors count.

`ListOriginals` also counted the replaced keys of an ended ancestor. So a second `revoke` of the replaced key ended the valid copy, and a backfill recorded that key as its issuer's. A replaced key now never counts.

**Tests.** `TestMissedCopiesMatchTheModelAtEveryRestart` compares a running and a restarted replica with a model after each random step; half of its seeds failed before.
`TestFlattenedCopySurvivesARestartAfterItsBrokerEndedInAnotherShard`, `TestReplacedKeyOfAnEndedBrokerIsNoIssuerKey`, `TestComparisonFindsOnlyTheCopiesBelowARevokedKey`.

**Cost.** A backfill, a comparison and an audit of backfills also read the `revoke` entries of each source shard. It first judged expiry by a lower bound of the revocation's time, which [hid missed copies](expired-grant-hid-a-missed-copy.md).
