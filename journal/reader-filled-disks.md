# A reader could fill the replicas' disks

- **Found by:** an independent model-run stress test.
- **Symptom:** A key with only `read` made each replica store a checkpoint state of 1 MB every second.
- **Cause:** The attestations of a checkpoint were new entries, which justified the next one.
- **Fix:** After four consecutive checkpoints that cover only attestations, a reader gets the last one. The first four remain, because the proof of an attestation needs a later checkpoint.
- **Test:** `TestAttestationsAloneGiveAReaderFewCheckpoints`.
- **Cost:** A reader cannot prove the attestations of the last of them until another entry or checkpoint follows.
