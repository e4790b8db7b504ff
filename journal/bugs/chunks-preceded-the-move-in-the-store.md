# A moved port's chunks preceded the registry that verifies them

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A port moved to three other nodes, and the registry's nodes failed before their next upload. `status nl/rtm --check` passed for 25 s, but a restore from the store rejected every chunk since the move, with 350 receipts.
A copy of the store from just after a move had the same fault without any failure.

**Cause.** A replica uploaded its node's registry only for the shard's creation, and counted chunks whose heads only a later replica set verifies.

**Fix.** Before each chunk, a replica uploads its node's registry unless it has seen that registry's last change in the store. It forgets that when the store or the registry's history changes.
A failure still does not hold back the chunk. The replica repeats the upload in each step, and reports `archive_behind` after 10 s. Meanwhile `shard_archived_position` may be too high.

**Tests.** `TestPortRestoresAlthoughNoReplicaOfTheRegistryHasStoredItsMove` and `TestStatusReportsAFailedUploadOfTheRegistryUntilOneSucceeds`.

**Cost.** One listing for each uploading replica after each change of the registry. Concurrent uploads may duplicate a small chunk until the registry's replicas delete it.
