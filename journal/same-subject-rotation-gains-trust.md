# A new key trusts the signer of an unsolicited rotation with its subject

- **Found by:** an independent model-run review of the clients' fixes. e21c547 has the bug too.
- **Symptom:** A company's key rotated a grant to a new key before the operator granted it the same subject, and later issued it a grant for another company. Once the first grants had ended, the new key signed as that company.
- **Cause:** The new key signs under the earlier of two grants with one subject and parent. It then trusts the rotation's signer for any subject.
- **Fix:** None was attempted; the bug is open. Preferring the directly issued grant would also change which grant a [rotated and renewed key](rotated-and-renewed-key.md) uses.
- **Test:** `TestNewKeyDoesNotTrustTheSignerOfAnUnsolicitedRotationWithItsSubject` is the expected failure.
