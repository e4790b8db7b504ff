# A reader could fill the replicas' disks

- **Found by:** an independent model-run stress test.
- **Symptom:** A key with only `read` made each replica store a checkpoint state of 1 MB every second.
- **Cause:** The attestations of a checkpoint were new entries, which justified the next one.
- **Fix:** After four consecutive checkpoints that cover only attestations, a reader gets the last one. The first four remain, because the proof of an attestation needs a later checkpoint.
- **Test:** `TestAttestationsAloneGiveAReaderFewCheckpoints`.
- **Cost:** A reader cannot prove the attestations of the last of them until another entry or checkpoint follows.

## On an active shard

- **Found by:** an independent model-run review of that fix.
- **Symptom:** With 10,000 grants and two events a second, a reader made each replica store 26 MiB in 30 s.
- **Cause:** Any event lifted the limit, and none depended on the size of the state.
- **Fix:** The leader charges each reader's checkpoint to a budget of 16 KiB/s with a burst of 4 MiB. The same run stores 3 MiB. A proof needs a later checkpoint, so readers must be able to cause some: up to 1.4 GB a day, or one every 256 s if the state exceeds the burst.
- **Test:** `TestCheckpointsOfAReaderOnAnActiveShardStayWithinTheBudget`.
- **Cost:** Once the budget is used, a reader's `prove` of an entry after the last checkpoint fails with `overloaded` for up to 256 s.
