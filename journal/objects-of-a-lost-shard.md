# A lost shard's objects escaped erasure

**Found by** an independent model-run test of the object store.

**Symptom.** A restore lost a shard, which was created again. After an erasure, `compact` and `status --check` passed, and the old object held the payload.

**Cause.** A replica listed only the prefix of its own shard ID.

**Fix.** It lists every ID under its name. Objects of another ID are `object_unknown`, and fail `compact`.

**Test.** `TestCompactNamesTheObjectsOfALostShardWithItsName`.

**Cost.** None. No node lists the objects of a lost shard that is not created again.
