# A diverged replica advised deleting valid objects

**Found by** a model that read the code.

**Symptom.** In a storage test, a replica of another history listed the shard's objects as unknown. `status` advises deleting those.

**Cause.** It compared them with its own chain without confirming that chain.

**Fix.** Objects count as unknown only after a majority has confirmed the replica.

**Test.** `TestDivergedReplicaCallsNoObjectUnknown`.

**Cost.** None.
