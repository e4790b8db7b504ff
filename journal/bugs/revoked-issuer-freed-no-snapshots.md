# Revoking an attester's issuer freed none of its snapshots

**Found by** a model-run review of snapshot retention; see [the design](../decisions/snapshot-verification.md).

**Symptom.** After `revoke --grant` of an ancestor, replicas still counted the attester's snapshots as attested, and kept them.

**Cause.** The store compared the revoked position with the attester's own grant.

**Fix.** For every kind of revocation it asks the verifier whether the attester's grant ended there, or has been pruned.

**Test.** `TestRevokingAnAttestersIssuerFreesItsSnapshots`. The same review said that one attester can take half of the free space and block new snapshots; `TestOneAttesterFillsOnlyItsPartOfTheSpace` refutes that.

**Cost.** None.
