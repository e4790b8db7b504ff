# The registry vouched for itself

**Found by** an independent model-run review, and then on clients, views and nodes by a model-run test of the registry.

**Symptom.** An operator key that the root keys had replaced branched the registry after its genesis, added a replica set of its
own node and signed the branch. `verify` accepted an entry that was never in the log. Served by a seed, the branch gave clients
false histories and receipts, and made an emptied node serve records to the forger.

**Cause.** A registry's head was checked against the replica sets that the same records define.

**Fix.** The set that signs a registry's head must be in the genesis, or be endorsed by a trusted set or the root keys. The
endorsement is a registry entry that holds the old set's head, so proofs, exports, backups and copies carry it with no change to their
formats. It names the Merkle root, because an entry's signature binds neither its predecessors nor the keys behind node numbers.
The leader starts no change to a set before its endorsement, so a move that is interrupted never leaves a head that readers refuse.

Earlier moves left no such head. Nodes keep trusting their stored copies, but new readers refuse the registry until the root
keys endorse it (`shard endorse`). Files written before that need the set's digest in the trust file.

**Limit.** A majority of a retired replica set of the registry, or a threshold of retired root keys, can still endorse a branch
from their own time for a reader without a later copy.

**Tests.** `TestRegistryDoesNotVouchForItself` and `registry_vectors.test.ts`; `TestSeedCannotServeABranchThatVouchesForItself`;
`TestEmptyCopyRefusesABranchThatVouchesForItself`; `test/registry_move_test.go`; `test/upgrade/registry_move_test.go`.

**Cost.** Change type 12, which earlier verifiers reject; one more entry for each move of the registry; the migration above.
