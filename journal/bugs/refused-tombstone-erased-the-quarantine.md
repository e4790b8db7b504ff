# A refused tombstone erased the quarantine's only copy of an event

**Found by** an independent model-run test of [the fix that applied logged tombstones](quarantine-ignored-its-logged-tombstones.md).

**Symptom.** After a gap, the replicas refused a tombstone because its condition failed. The gap was accepted, and the first erasure pass removed that key's events from `entries`.

**Cause.** A verdict follows the commit, so the write-ahead log has refused entries too. Every logged tombstone was applied.

**Fix.** None is applied. The file has neither the verdicts nor the conditions, so it does not show which were accepted.

**Test.** `TestAcceptedGapKeepsAnEventWhoseTombstoneWasRefused`.

**Cost.** The earlier bug is open again.
