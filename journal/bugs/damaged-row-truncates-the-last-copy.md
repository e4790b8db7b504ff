# A damaged row makes recover give up intact records

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** One flipped bit in the last copy's `.table` file made it offer 11 of 101 intact records. One in the length of the genesis made it offer none. 174df3d left the shard unhealthy.
- **Cause:** A repair needs the records up to the next intact row from a source, and none offers the replica's own frames. The timestamp of the genesis is located through its length.
- **Fix:** The replica's own frames are a source of the repair. They are located from the last intact row by their checksums, which depend on the position, and must lead to the next intact chain hash. The timestamp of the genesis is the one that gives its stored chain hash.
- **Test:** `TestRecoverKeepsIntactRecordsWithDamagedMetadata`, `TestRepairRebuildsDamagedRowsFromTheirFrames`. Both fail with the fix reverted.
- **Cost:** None.
