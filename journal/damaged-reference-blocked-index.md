# A damaged reference kept a lost index from being rebuilt

**Found by** an independent model-run test of the object store.

**Symptom.** With its index deleted and one bit flipped in an `.object` file, a replica never opened, and nothing said why.

**Cause.** The rebuild needs each reference. Only the Archiver found a lost one again, and it needs the index.

**Fix.** The rebuild takes the object from which the next record continues, and the Archiver verifies it later. A replica that cannot open is reported as `replica_not_open`.

**Test.** `TestLostIndexIsRebuiltDespiteDamagedReferences`.

**Cost.** None.

**Open.** If the record after the segment is damaged too, each repair waits for the other. No fix was tried. `TestDamagedReferenceIsRewrittenDespiteADamagedNextRecord` is expected to fail.
