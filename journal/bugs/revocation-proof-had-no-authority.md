# The proof of a revocation showed no authority

**Found by** an independent model-run test of authority and audits, on 9733fbdfae7e.

**Symptom.** `verify` accepted the proof of a broker's `revoke --public-key` with an empty chain of authority.

**Cause.** A `revoke_key` entry names no grant, and proofs treated each such kind like an unsigned entry.

**Fix.** The prover selects a grant that the signer held at that position, and proves its path like that of any entry. Both verifiers require this in a file whose registry
is at feature level 3. A file of level 2 keeps its form, with an empty authority: stored files must stay valid, and 9733fbdfae7e would call the new form forged.

**Tests.** `TestRevocationProofDerivesItsSignerFromTheRootKeys`, and its vectors in TypeScript.

**Cost.** A format change at level 3, and a checkpoint for such a proof.
