# Recover ignored local copies of a damaged record

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** One flipped bit in the last copy's genesis made it offer position 0, although the registry holds that entry. It ignored an uploaded segment in the same way.
- **Cause:** Only peers repaired the records of a data shard.
- **Fix:** The registry's entry and the stored timestamp repair the genesis, if they give the stored chain hash. That fails if the timestamp or the next record is damaged too. Objects repair the records of their segments.
- **Test:** `TestRecoverRepairsTheGenesisOfTheLastCopyFromTheRegistry`, `TestRecoverRepairsTheLastCopyFromTheObjectStore`.
- **Cost:** None.
