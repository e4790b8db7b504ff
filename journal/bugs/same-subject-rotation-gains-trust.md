# A key trusted a stranger for any subject after a grant with its own subject

- **Found by:** an independent model-run review of the clients' fixes. The model that fixed it found the second case.
- **Symptom:** A company's key rotated a grant to a new key before the operator granted it the same subject, and later issued it a grant for another company. Once the first grants had ended, the new key signed as that company. A stranger who continued the subject of a key's ended grant could do the same.
- **Cause:** A key signs under some grants only because they have its subject. That entry then counted as consent to every grant of their assigners.
- **Fix:** A grant with a new subject is accepted only if its signer is trusted by every grant that the key had received with a used subject before its first entry with that subject (`internal/writerstate/subjects.go`). The holder asked for one of those, so it chose that signer. The node applies the rule, so Go and TypeScript agree. No verdict changes.
- **Unchanged:** The key still signs under the rotated grant, which has the subject and issuers of its own, and which the rotation's signer no longer controls. The log is the same as that of a key that was rotated and then renewed before its first entry, which must keep the rotated grant's permissions (`TestGrantThatIsRotatedAndRenewedBeforeItsUseIsUnambiguous`). A key that signs while the rotated grant is its only one is the [case without a fix](grant-without-consent.md).
- **Test:** `TestNewKeyDoesNotTrustTheSignerOfAnUnsolicitedRotationWithItsSubject`, `TestSignerOfAnUnsolicitedRotationCannotAssignAnotherSubjectBeforehand` and `TestIssuerThatContinuesASubjectCannotChangeIt`. `TestLaterGrantsDoNotStopAKeysFirstAssignerFromChangingItsSubject` guards the other direction.
- **Cost:** A scanner that has changed brokers needs `accept` if the new one changes its subject. While a key holds an unused grant with a new subject, only a replica with the shard's history can list its grants, as for a new key.
