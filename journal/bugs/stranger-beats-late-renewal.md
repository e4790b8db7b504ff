# A stranger's grant preceded the late renewal of a key's other subject

- **Found by:** an independent model-run review of 4ae7245, which caused it.
- **Symptom:** Both grants of a key with two subjects had expired, and one was renewed. The key signed under a stranger's grant with the other subject.
- **Cause:** Only the subject of the latest entry was still current, and a renewal that was not accepted did not keep other issuers out.
- **Fix:** Every subject that the key has used since its first entry under its latest grant can be renewed. A live grant from a used subject's assigner keeps other issuers out, accepted or not.
- **Test:** `TestLateRenewalOfOneSubjectPrecedesAStrangersGrantWithTheOther`, and the model.
- **Cost:** A former issuer can make a key need `accept` for its next change of brokers.
