# `status` passed while a revoked key was live

**Found by** model-run reviews, and independent model-run tests of authority, on 9733fbdfae7e.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A broker rotated and then revoked while a shard was down. The scanner appended there. | The shard knew the signer neither as a present nor as a former key. | The signer's subject paths travel with the revocation. | `TestStatusNamesAGrantWhoseShardLacksTheSignersRotation` |
| An earlier reinstated revocation, a self-revocation, or one without former keys silenced the report. | Any recorded revocation of the key counted as covering a live grant. | Only a reinstatement of that revocation, or of its substitute, excuses a live grant. The report names its position. | `TestTrackerReportsASignerThatWasReplacedBeforeItsRevocationArrived`, `TestRevocationWithoutFormerKeysDoesNotHideAReplacedSigner`, `TestSelfRevocationDoesNotHideAGrantThatItsKeyRotatedAway` |
| A flattened copy outlived a failed `revoke` whose entry lacked a rotation. | Only another shard's history links the copy to the key. | Each replica with live copies compares such revocations with those histories, and reports `revocation_incomplete`. | `TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard`, `TestComparisonFindsOnlyTheCopiesBelowARevokedKey` |
| Revoking a key under another broker ended a rescued broker's copies. | The entry listed the stolen key as a former key. | A shard suggests no key that another live broker holds or has held. | `TestFormerKeyOfAnotherLiveBrokerIsNotSuggested` |

**Changed tests.** The tracker's test of a replaced signer let the reinstatement of an unrelated revocation clear the report, which is the second bug. It now requires the report until a substitute is reinstated.
The expected failure for an unreachable shard's rotation became the assertion that `status` names the copy and that the remedy ends it. No node may end it, since no signer has stated that rotation.

**Cost.** A replica with live flattened copies reads the other shards' grants after each start and each batch of an operator's revocations, and `status` fails until it has.
A key that was reinstated before the upgrade, in a shard that never accepted its revocation, is reported until `grant --reinstate` runs again.
