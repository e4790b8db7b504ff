# A flattened copy stays usable after its replica has found it revoked

**Found by** a model-run review of the known issues. The bug is open.

**Symptom.** A broker rotates in one shard, and its new key is revoked while another shard is unreachable. `status` names the broker's flattened copy there, and that copy still reads and appends until `revoke --grant` ends it.

**Cause.** The grant [stays live](revocation-misses-a-shard-with-another-signer-key.md). The comparison with the other shards feeds only the report and `shard copy-grants`.

**An attempt that was undone.** Replicas refused entries under a copy that they had found, or under its descendants, with `key_revoked`. An independent model-run test showed two new bugs:

- The comparison [can name a valid copy](status-reports-a-valid-flattened-copy.md). After a plain restart, every replica refused that grant for good.
- Clients take `key_revoked` for a fault of the entry, and keep the grant. A key with a new direct grant was still refused, and 3,000 lines under the copy took 10 to 20 s and ended partly as `timeout` and `unavailable`.

The first needs no fault and stops a valid writer, whereas the old bug needs an outage, and both `revoke` and `status` fail for it. The refusal was also partial: the copy could read, and append through a restarted replica.

**What a fix needs.** An exact comparison, and a refusal after which clients select another grant, but do not take a resent entry for unsaved.

**Test.** `TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard` has an expected failure for the append.
The two cases were rerun without the refusal, and passed. The second then waited for the report of `status` instead of the refusal, and its 3,000 lines were saved in 0.2 s.
