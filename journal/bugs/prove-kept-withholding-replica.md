# One replica could fail a proof

**Found by** an independent model-run test of authority, erasure and audit.

**Symptom.** With an unjustified stub on one replica of three, about a third of the runs of `prove` exited with 5.

**Cause.** Stubs were checked after the choice of a replica was final.

**Fix.** A record with stubs is fetched through the client's stub check, which names and replaces the replica.

**Test.** `TestProofUsesAnotherReplicaIfOneWithholdsContent`.

**Cost.** The proof of an erased entry fetches it and its tombstones once more.
