# A witnessed audit passed after a shard was removed

**Found by** an independent model-run test of authority, erasure and audit.

**Symptom.** All replicas returned to images from before a shard was created. `audit 'nl/*' --witness` exited with 0, and its trail
lacked that shard's events.

**Cause.** Cosignatures were required of each listed shard, but not of the registry that lists them.

**Fix.** A wildcard audit first requires a cosigned head that covers the registry, and resolves the wildcard from a copy that extends
it.

**Test.** `TestWitnessedWildcardAuditFailsAfterAShardWasRemoved`.

**Cost.** A third-party witness must know the registry's origin, which `witness origin 'nl/*'` prints.
