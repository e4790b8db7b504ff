# A lagging replica made a view delete its saved state

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A view restarted without a majority, refused its state as after the head, and then needed a snapshot or a replay.
- **Cause:** An unconfirmed head was taken for the end of the shard. A failed request for the attesters' grants deleted the state too.
- **Fix:** Only a confirmed head refuses a state, or a checkpoint in `RecomputeManifestHash`. An outage during a start keeps the state.
- **Test:** `TestSavedStateSurvivesAStartWithoutAMajority`.
- **Cost:** Such a view waits until a replica has its position, or a majority answers.
