# The quarantine missed a tombstone before its first local record

**Found by** an independent model-run test of the runbooks.

**Symptom.** A lost node had evicted its first segment, and the shard was recovered from a backup that ended within it. The node's quarantine kept the payload of a key that was then erased.

**Cause.** The erasure took every tombstone before the first local record for one of the common history.

**Fix.** It does so only if that record is common. Otherwise the fork may precede it, and all tombstones apply.

**Test.** `TestErasureReachesAQuarantineWhoseForkIsEvicted`.

**Cost.** A key that was used again lost its later events too, until [timestamps ordered them](quarantine-erased-events-after-their-tombstone.md).
