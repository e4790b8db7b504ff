# A damaged attestation kept erased content in snapshots

**Found by** an independent model-run test of erasure.

**Symptom.** After one flipped bit in an attestation on one replica, `compact` timed out and the payload stayed in that replica's chunk.

**Cause.** The compaction and the copy of snapshots read the record, and reported its damage to nobody.

**Fix.** Both request the repair.

**Test.** `TestDamagedAttestationIsRepairedSoThatErasureReachesSnapshots`.

**Cost.** None.
