# A damaged reference kept a lost index from being rebuilt

**Found by** an independent model-run test of the object store.

**Symptom.** With its index deleted and one bit flipped in an `.object` file, a replica never opened, and nothing said why.

**Cause.** The rebuild needs each reference. Only the Archiver found a lost one again, and it needs the index.

**Fix.** The rebuild takes the object from which the next record continues, and the Archiver verifies it later. A replica that cannot open is reported as `replica_not_open`.

**Test.** `TestLostIndexIsRebuiltDespiteDamagedReferences`.

**Cost.** None.

## With a damaged next record

**Found by** a model-run review of that fix.

**Symptom and cause.** If the record after the segment was damaged too, each repair waited for the other.

**Fix.** The object is then the one whose records give the segment's root in the Merkle tree, which the index keeps. That needs no peer. The record is repaired afterwards. If the index is lost as well, nothing on the disk identifies the object.

**Test.** `TestDamagedReferenceIsRewrittenDespiteADamagedNextRecord`.

**Cost.** One more read of the object in that case.
