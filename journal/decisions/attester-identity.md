# Attesters count by subject and key

**Problem.** A view trusts a snapshot that two holders attest. The log records keys, so views and `grant` guessed the holders from chains of
rotations. That made each start read all of a shard's rotations, and made a port's new attester depend on a majority of the country's shard.
It still counted one holder twice after a rotation in another shard, or when the issuer could not read.

| Option | Result |
|---|---|
| Follow rotations across shards | A start would depend on every shard of the country, and a key without a rotation still escapes. |
| A new field for the holder | The subject already is the issuer's signed name for the holder, and rotations keep it. |
| Count by issuer | The usual deployment, one operator with two attesters, would count as one. |
| **Count once on a common subject or held key** | Chosen. It reads only the attesters' own grants and rotations. |

`snapshot.GrantHolders.AreIndependent` decides for starting views, `snapshots` and a node's retention. A starting view takes the subject from the
signed grant, because its verifier state came with the snapshot.

**What no design can fix.** A holder can generate a second key without any entry. If an issuer grants it under another subject, the log is, byte for byte,
that of two holders, so no rule over the log can accept one and refuse the other. Giving each holder one subject is therefore the issuer's duty, and the
README lists it as a limit. The old rule caught one case that this one does not: a second subject for a key to which a third grant had been rotated.
That protected against a careless issuer only if the holder chose to rotate.

## Tests

| Removed or changed | Replacement |
|---|---|
| `TestGrantsThatAThirdOnesRotationLinksCountOnce`, `TestRenewalsOfKeysWithACommonPredecessorCountOnce`, `TestGrantsThatARotationInAnotherShardLinksCountOnce` (an expected failure) | `TestGrantsOfOneSubjectCountOnceHoweverTheirKeysAreRelated` has the same rotations, but one subject where those had two. `TestGrantsOfTwoSubjectsThatOneKeyHasHeldCountOnce` covers a common key, and `TestForgedSnapshotWithTwoValidAttestationsIsTrusted` states the limit. |
| `TestRenewalGivesNoHolderASecondAttester`, `TestRenewalInALaterPortGivesNoHolderASecondAttester`, `TestSubmitGivesNoHolderASecondAttester`, `TestSubmitWithoutReadGivesNoHolderASecondAttester` (an expected failure), `TestCreatedShardHasOneAttesterForTheKeysOfARotatedGrant`, `TestCopyAddsNoAttesterForAKeyThatWasRotatedInAnotherShard`, `TestCopyRenewsARotatedAttesterWhoseFormerKeyHasAnExpiredGrant` | They tested when commands withhold a second grant of one subject. Such a grant now counts once: the first test above, and `TestTwoKeysOfOneSubjectDisplaceNoFullyAttestedSnapshot`. |
| `TestStartBuffersNoRecordsOfRotations` | `TestStartReadsNoRotationsOfWriters` |
| `TestStartReadsNoRotationsOfWriters`, `TestPortGrantsAttestersWithoutAMajorityOfTheCountryShard` | No longer expected to fail. |
