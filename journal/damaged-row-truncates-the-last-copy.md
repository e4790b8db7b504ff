# A damaged row makes recover give up intact records

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** One flipped bit in the last copy's `.table` file made it offer 11 of 101 intact records. One in the length of the genesis made it offer none. 174df3d left the shard unhealthy.
- **Cause:** A repair needs the records up to the next intact row from a source, and none offers the replica's own frames. The timestamp of the genesis is located through its length.
- **Fix:** None was attempted.
- **Test:** `TestRecoverKeepsIntactRecordsWithDamagedMetadata`, expected to fail.
