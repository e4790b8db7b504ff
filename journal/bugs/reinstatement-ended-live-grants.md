# A reinstatement ended live grants

**Found by** an independent model-run test of the fix for [revocations that barred nothing](revocation-barred-nothing.md). No release has it.

**Symptom.** `grant --reinstate` exited with 0, and revoked the key's live grants and their descendants in a shard that could not accept the revocation.
That took only a second reinstatement by a higher issuer, or the changelog's step for a key that was reinstated before the upgrade.

**Cause.** The substitute that such a shard records was a real revocation of the same key. The model test had an exception for exactly that.

**Fix.** A substitute revokes the digest of the missing revocation, which is nobody's key. A grant that the revocation missed [must be revoked first](reinstatement-hid-missed-grants.md).
A substitute no longer appears among the key's revocations, so nodes report it separately, and a later `revoke` appends a new entry.

**Tests.** `TestReinstatementEndsNoLiveGrant`, `TestSecondRevocationBarsAKeyThatWasReinstatedByASubstitute`, and `TestAdmissionAndStatusMatchTheModelOfRevocations` without its exception.

**Cost.** One protocol field, and no change of a verdict.
