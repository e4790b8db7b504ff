# `erase` refused a key that only the quarantine of a former node had

**Found by** an independent model-run test of the runbooks.

**Symptom.** After an accepted loss, the node with the damaged disk was drained. `erase --key` then found no event, and that node's quarantine kept the payload.

**Cause.** [The check for a quarantine](erase-refused-a-quarantined-key.md) asked only the present replicas.

**Fix.** It asks every registered node that has had one.

**Test.** `TestEraseCoversAKeyThatOnlyTheQuarantineOfAFormerNodeHas`.

**Cost.** In a shard with an epoch, the erasure of a key without events waits up to 5 s for each silent former node, and then succeeds with a warning.
