# A lost shard's objects escaped erasure

**Found by** an independent model-run test of the object store.

**Symptom.** A restore lost a shard, which was created again. After an erasure, `compact` and `status --check` passed, and the old object held the payload.

**Cause.** A replica listed only the prefix of its own shard ID.

**Fix.** It lists every ID under its name. Objects of another ID are `object_unknown`, and fail `compact`.

**Test.** `TestCompactNamesTheObjectsOfALostShardWithItsName`.

**Cost.** None.

A model's reading of the code found that no node listed the objects of a lost shard that was not created again, so `status` was clean.
The registry's nodes now list the whole store, and report `object_unknown` for a name that the registry lacks (`TestStatusNamesTheObjectsOfAShardThatTheRegistryLacks`).
That costs each of them one listing per quarter of the erasure deadline. They delete nothing: the objects may be the last copy, and no log can hold a tombstone for them.
