# A damaged header in a node's copy of the registry stayed

**Found by** an independent model-run test of the core.

**Symptom.** `fsck` exited with 5 after every restart.

**Cause.** A start verified the records of the copy, but not its headers, and no scrub covers it.

**Fix.** A start scrubs the copy, and repairs it from its own verified records. A first fix deleted the copy, and a review showed that it could be the last one.

**Test.** `TestDamagedSegmentHeaderIsRepairedWithoutAnotherCopy`.

**Cost.** A start reads the registry once more.

**Not changed.** One flipped bit in the copy's `.signers` file still makes a start delete the copy, as a test confirmed. That file holds part of each record, so the copy
no longer verifies, as after any damaged record. The node reads it again from its own replica or from another node.
