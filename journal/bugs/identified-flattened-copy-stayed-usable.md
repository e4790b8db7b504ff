# A flattened copy stayed usable after its replica had found it revoked

**Found by** a model-run review of the known issues.

**Symptom.** A broker rotated in one shard, and its new key was revoked while another shard was unreachable. `status` named the broker's flattened copy there, and that copy still appended.

**Cause.** The result of the comparison with the other shards fed only the report.

**Fix.** A replica refuses entries under a copy that it has found, or under its descendants. That is no verdict. The code is `key_revoked`, which clients do not take as final for a resent entry, since another replica may not have compared yet.

**Test.** `TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard`, also after a restart.

**Cost.** One walk up the grant's ancestors for each entry, only while the shard has such a copy.

**Still open.** The grant [stays live](revocation-misses-a-shard-with-another-signer-key.md) and can read. A restarted replica takes its entries until it has read the other shards again.
