# An attester's grant could not be prepared outside the allowlist

- **Found by:** an independent model-run review of 815af6b, which caused it.
- **Symptom:** `grant --allow attest --prepare` failed with `network_not_allowed`.
- **Cause:** The check for a second attester tolerated only a missing `read` permission.
- **Fix:** `grant` and `submit` treat both refusals alike.
- **Test:** `TestRootKeysGrantAnAttesterFromOutsideTheAllowlist`.
- **Cost:** From such an address the grant is not checked.
