# A stranger's grant preceded a broker's change of subject

- **Found by:** an independent model-run review of 4ae7245, which caused it.
- **Symptom:** A broker gave its scanner a new subject and revoked the old grant. The scanner then signed under a stranger's grant with the old subject.
- **Cause:** The new grant needed `accept`, and such a grant kept other issuers out only if the key had used its subject.
- **Fix:** A live grant from an assigner of any used grant keeps them out, whatever its subject. The append is refused with the list of grants to accept.
- **Test:** `TestBrokersChangeOfSubjectExcludesAStrangersGrant`, and the model.
- **Cost:** A former issuer's live grant with any subject makes a key need `accept` for its next change of brokers.
