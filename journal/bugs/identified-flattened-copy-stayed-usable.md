# A flattened copy stayed usable after its replica had found it revoked

**Found by** a model-run review of the known issues.

**Symptom.** A broker rotates in one shard, and its new key is revoked while that shard is unreachable. `status` named the broker's flattened copy in another shard, and that copy still read and appended until `revoke --grant` ended it.

**Cause.** The grant [stays live](revocation-misses-a-shard-with-another-signer-key.md). The comparison with the other shards fed only the report and `shard copy-grants`.

**An attempt that was undone.** Replicas refused entries under such a copy with `key_revoked`. An independent model-run test showed two new bugs. The comparison [could name a valid copy](status-reports-a-valid-flattened-copy.md),
which a plain restart then refused for good. And clients take that code for a fault of the entry and keep the grant, so a key with a new direct grant was still refused, and 3,000 lines took 10 to 20 s to fail.

**Fix.** With an exact comparison, a replica suspends the copy and its descendants:

- They give no permission on that replica, so they cannot read.
- Their holder's writer state calls them revoked, so a Writer or an outbox selects another grant, or fails before it signs.
- An entry that is already signed under one gets `not_ready`. A replica that has yet to compare could save the same bytes, so any final code could be false. It gets `grant_revoked` once the operator has ended the grant.

A replica only reports the copy if the revocation's signer was not an ancestor in both shards, since a replaced operator key must stop nobody. It also leaves the copy usable while its holder has an equal grant
from the same issuer, because an open Writer would otherwise wait although it is authorized.

| Option | Why not |
|---|---|
| The leader appends an entry that ends the copy | From feature level 4 no unsigned entry ends a grant. One with a proof of the other shard's rotation needs a new format in every verifier. |
| Hold all copies until a replica has compared | A restart would stop valid copies while any other shard is down. |

**Tests.** `TestMissedFlattenedCopyNeitherReadsNorAppendsAndHidesNoOtherGrant`, `TestSuspensionEndsOnlyWhileTheHolderHasAnEqualGrantFromTheSameIssuer`, `TestMissedCopiesMatchTheModelAtEveryRestart`.
Both of the tester's cases pass. The second now waits for `grant_revoked` instead of `key_revoked`, and its 3,000 lines are refused in 0.1 s.

**Cost.** A Writer that is open under the copy waits until the operator ends or reissues that grant.

**Still open.** The grant stays live, so views and relays accept it, and a restarted replica [serves its reads](opening-port-takes-a-suspended-copy.md) until it has read the other shards.
`TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard` has that expected failure.
