# A rotated and renewed key accepted neither grant

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** In a port with flattened grants, a scanner rotated its key, and its broker renewed it before it had written there. Appends got `unknown_grant`.
- **Cause:** The [rule for a new key](grant-without-consent.md) judged a rotated grant only by the rotation's signer, whom the renewal does not trust.
- **Fix:** If all of a key's grants have one subject, it also accepts one whose parent they all trust, whoever rotated it.
- **Test:** `TestRotatedKeyAcceptsAFlattenedGrantBesideItsBrokersRenewal`.
- **Cost:** None.
