# An attester kept three copies of erased rows during a store outage

- **Found by:** an independent model-run review of [the fix that keeps an attester's tail running](attester-waited-for-a-rebuild.md), which caused it.
- **Symptom:** With the object store down and one row pending, an erasure of 97 MiB of other rows raised the attester's row memory to 296 MiB.
- **Cause:** The publisher retried the pending row's history until the store returned. Its capture and two queued ones saved every changed or erased row meanwhile.
- **Fix:** The publisher abandons a snapshot when a read of such a history gets no answer. After a false answer it still tries the other replicas.
- **Test:** `TestAttesterClosesCapturesWhoseHistoryIsUnavailable`.
- **Cost:** That checkpoint gets no snapshot. After the outage, the next one comes with the next due checkpoint.
