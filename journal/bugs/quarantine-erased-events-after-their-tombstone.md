# The quarantine erased events that followed their key's tombstone

**Found by** a model-run review of the fixes.

**Symptom.** A key was erased and used again. Its later events, of which the quarantine had the only copy, lost their content.

**Cause.** Every tombstone applied to the file `entries`, which has no positions, and to a log whose fork may be among its evicted records.

**Fix.** `entries` records the last position that the recovery kept. A tombstone after it erases every event; a kept one only those through its own timestamp.
A tombstone before a log's first local record applies unless its timestamp precedes that record's. No chain hash is left to compare there, so that step trusts the clocks of two leaders; `compact` names the directory in any case.

**Tests.** `TestTombstoneBeforeARecoveryKeepsTheLaterEventsOfItsKey` and `TestErasureReachesAQuarantineWhoseForkIsEvicted`.

**Cost.** Eight bytes in `entries`, which no release has written, and one more scan of such a log.
