# A copy of an attester's renewal lost `attest`

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** After an expiry and a rotation, `shard copy-grants` copied the attester's renewal with only `read`.
- **Cause:** The expired grant stayed with the former key, and counted as a [second attester](copied-attester-counts-twice.md).
- **Fix:** Expired grants do not count against a key that already holds an attester's grant in the destination.
- **Test:** `TestCopyRenewsARotatedAttesterWhoseFormerKeyHasAnExpiredGrant`.
- **Cost:** None.
