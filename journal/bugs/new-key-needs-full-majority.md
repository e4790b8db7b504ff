# A new broker could not grant while a replica copied history

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** With a second replica down, the shard took appends, but the broker's first `grant` failed with `no_quorum`.
- **Cause:** Only a replica with the whole history can say what [a new key accepts](grant-without-consent.md), and the client needed that answer from a majority.
- **Fix:** In `ListAcceptedGrants`, a replica without history counts if it confirms that the key holds the grants that another replica lists.
- **Test:** `TestNewBrokerGrantsWhileOneReplicaLacksHistoryAndAnotherIsDown`.
- **Cost:** While a replica lacks history, one other replica can decide which of a new key's grants are accepted, as it does for a Writer. `PlanRotation` and `ListGrants` for such a key still need a majority with history, so that one replica hides no grant.
