# At feature level 1, a condition missed an event under another spelling

**Found by** an independent model-run test of upgrades, on 9733fbdfae7e.

**Symptom.** 13 of 50 conditional releases were saved after a hold whose Digital Link was in capitals.

**Cause.** When it applies an entry, a replica searches only the spellings that it can derive, and level 1 admits any. A replica that had not scanned its history missed older events too.

**Fix.** Another rule for applying would let replicas of two releases diverge. So admission refuses a condition on a GS1 identifier below level 2, unless it has already failed.

**Test.** `TestConditionAtFeatureLevel1CoversAConcurrentUnlistedSpelling`. Three tests relied on such a condition being saved at level 1.
The race in `TestReleaseIsNeverSavedAfterAConcurrentHoldUnderAnotherSpelling` now uses the two spellings of a container number,
`TestConditionOfPortCoversOtherSpellingsInBothShards` checks the actual positions and then finalizes, and `TestUnscannedReplicaDelaysFinalizeAndThenReportsNoAbsence` expects the refusal.

**Cost.** Such conditions need `upgrade finalize`. An event that was erased before any replica indexed it is still missed, since only a hash of its spelling remains;
`TestConditionCountsAnUnlistedSpellingThatWasErasedBeforeItsIndex` is expected to fail.
No node has the fact that an exact answer needs: a stub does not show whether its key was a GS1 identifier at all. A refusal would therefore hit the first condition of every new GS1 key, for ever, in any shard with one such stub.
The same holds for `get` of a hold that was erased without a reference: its stub equals that of a hold under any other key, so [an answer of "unknown"](../decisions/stored-spellings.md) would hit every GS1 identifier of a shard that has such a hold.
That refusal and that answer would end the wrong results, at this cost in availability. Both are untried.

**A bug of this fix.** A model-run review found that it also refused the impossible position with which an outbox uses up the sequence number of a port's false condition.
That entry stayed queued, with an unknown outcome, until `upgrade finalize`. The replica now judges that position (`TestOnlyTheAdmittingReplicaJudgesAPortsUnlistedSpellings`).

**Another, open.** Admission judges by what its replica has applied. In one full run, `TestReplicasFindUnlistedSpellings` got `unsupported_version` for a condition that an acknowledged hold had made false.
By reading, only a replica that had yet to apply the hold gives that answer. Both codes refuse the entry. The test now waits until each replica has the hold. An exact answer would need a confirmed position before the refusal.
