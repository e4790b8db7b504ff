# Revoking an unsolicited grant accepted its issuer

Found by an independent model-run review of the changes to grants. An inspector revoked a stranger's grant, and later signed under the stranger's next one.

- **Cause.** A revocation is signed under its target or an ancestor, and any entry under a grant counted as consent.
- **Fix.** Revocations and rotations do not count.
- **Test.** `TestRevokingAnUnsolicitedGrantDoesNotAcceptItsIssuer`.
- **Cost.** For a key with several grants, a node looks up the last entry of each revoked one, and reads that of each rotated one that can delegate.
