# Unsigned `inherit` and `backfill` entries changed authority without proof

**Found by** a model-run code review of 9733fbdfae7e. It needs a faulty replica, and only unit tests show it.

**Symptom.** A port's leader could omit a revocation or a former key from the import. Any leader could link a second-level grant to a revoked key before the final backfill, which ends that grant.
While fixing that, a third way appeared: no replica checked the signatures on an import's head, so one of them could open a port from an invented checkpoint.

**Cause.** A checkpoint commits to its grants by a root of their own, but to its facts only through the state's hash. No entry committed to the absence of flattened copies.

**Fix.** Stored entries keep their verdicts, so the strict rules need a switch that a leader cannot omit. It is change 17 in the signed genesis, which the shard's ID covers.

- A port with it also imports the checkpoint's encoded state. The end is valid only if that has the start's state hash, and exactly the imported facts and epoch number.
- Any other shard with it starts as after its final backfill, which also tracks every rotation. That needed no new field of the state.
- At level 4 the nodes give each older shard, the registry too, its final backfill. Every replica reports `backfill_pending` until then, and `upgrade finalize` waits for that.
- A pending port's replicas drop a start whose head the country's shard did not sign: in the leader's append, in a follower's bundle and in a catch-up. That is no verdict, since their copies of the registry can lag.
- A start with the same state hash now discards a partial import. The strict end would otherwise let one faulty leader keep a port pending for good.
- `audit` compares the older entries with their origin.

The TypeScript verifier also accepted a second fact with one grant's former keys, which Go refuses. It now refuses it too.

| Option | Why not |
|---|---|
| A root of the facts in each checkpoint | It changes the checkpoint, and needs a switch in the country's existing shard as well as in the port. |
| The operator signs the facts after the split | A killed command would leave the port pending. |
| The country's replica keys in the port's genesis | A move before the split would strand the port. |

**What no fix can reach.** Until an older shard's log has its final backfill, its verdicts are the released ones, and its leader chooses what precedes that entry. `TestLeaderCannotEndAGrantByInventingItsIssuerKeyBeforeTheFinalBackfill` and `TestPortFromBeforeProvedFactsStaysPendingIfItsLeaderOmitsARevocation` are the expected failures. An audit finds a false key there.
It cannot find an omitted issuer key, because no record says that a grant is a copy. A port's majority can still sign an import under an invented head; consumers from the genesis and audits refuse that.

**Not covered.** From reading, a replica that starts from a peer's checkpoint sees no start of the import, and takes that state's grants until its backfill. That holds for every shard, and is [open](catch-up-skipped-the-inherited-head.md).

**Tests.** `TestPortStaysPendingIfItsLeaderOmitsARevocation` and `TestLeaderCannotEndAGrantByInventingItsIssuerKey` were expected failures. `testdata/proved_facts_vectors.json` gives TypeScript the same cases.
`TestOneReplicaCannotCommitAnImportUnderAnUnsignedHead`, `TestAuditCompares*` and the rolling upgrades cover the rest.

**Cost.** Two additions to the format, which are feature level 4. An import grows by the country's state, which the earlier measurement puts at 1.3 MB beside 5.4 MB for 20,000 grants, and repeats its facts.
Each new shard charges revocations to accounts from its start. `upgrade finalize` from level 2 needs a leader in every shard. An audit of an older port reads one checkpoint of the country's shard.
