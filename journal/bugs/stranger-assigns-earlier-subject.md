# A stranger who continued a key's subject could restore an earlier one

- **Found by:** an independent model-run review of 98bcc97. 174df3d has the bug too.
- **Symptom:** A key had been company-a and then company-b. A stranger continued company-b during a lapse and issued company-a, which the key used before the operator's renewal.
- **Cause:** Every subject that the key had ever used was exempt from the check of a new subject.
- **Fix:** Only a [current subject](former-issuer-regains-trust.md) is, and only for the assigners of that subject.
- **Test:** `TestStrangerCannotRestoreAnEarlierSubject`.
- **Cost:** None beyond that rule's.
