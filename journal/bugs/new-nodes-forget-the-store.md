# Replaced nodes forgot the object store

**Found by** an independent model-run test of the object store.

**Symptom.** All three nodes were replaced by ones without `object_store`. `compact` then exited with 0 while an object held the erased payload.

**Cause.** Nothing told a new replica that its shard had objects, and `compact` looked only for evicted segments.

**Fix.** An empty replica without the setting refuses to catch up if most peers that answer have objects. One that knows an object and loses the setting fails `compact`. `status` names the setting.

**Test.** `TestNodeWithoutTheStoreNeitherCompactsNorJoinsAnArchivedShard`.

**Cost.** A move to such a node waits until the setting is added.
