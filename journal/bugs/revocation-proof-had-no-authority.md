# The proof of a revocation showed no authority

**Found by** an independent model-run test of authority and audits, on 9733fbdfae7e.

**Symptom.** `verify` accepted the proof of a broker's `revoke --public-key` with an empty chain of authority.

**Cause.** A `revoke_key` entry names no grant, and proofs treated each such kind like an unsigned entry.

**Fix.** The prover selects a grant that the signer held at that position, and proves its path like that of any entry. Both verifiers require this.

A first fix did so only from feature level 3, for fear that 9733fbdfae7e would call the new form forged. But a file of level 2 now has version 2, which that release refuses as unsupported.
Accepting the old form by default also let a forger cut the registry back to level 2. Like a history that lacks its predecessor, a stored file of that form is now accepted only on request.

**Tests.** `TestRevocationProofDerivesItsSignerFromTheRootKeys`, and its vectors in TypeScript. `TestRevocationProofAtFeatureLevel2HasItsSignersAuthority` was an expected failure.

**Cost.** A format change, and a checkpoint for such a proof. A stored proof of a revocation needs `--allow-unproved-signer`.
