# `status` did not name the allowlist

- **Found by:** a model's review of the code.
- **Symptom:** A node that had moved outside the allowlist got no records, and no problem said why.
- **Cause:** Its peers dropped the messages of data shards without a trace, while pings passed.
- **Fix:** A node reports `network_not_allowed`, with the peer and its address, while that holds for another replica of one of its shards.
- **Test:** `TestReplicaOutsideTheAllowlistAndItsRegisteredAddressGetsNoRecords`.
- **Cost:** None.
