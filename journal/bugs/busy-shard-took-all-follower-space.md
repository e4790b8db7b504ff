# One shard's lag blocked revocations in the others

**Found by** a model-run review of the [followers' reserve](followers-write-through-the-reserve.md).

**Symptom.** A busy shard used up a full follower's last space. With another replica of three down, not even a revocation committed in a quiet shard.

**Cause.** All shards of the node drew on one budget, and a refused message drew on it too.

**Fix.** A shard takes bytes only while it has used no more than remains. So *n* busy shards leave about 1/(*n* + 1) of the budget if they fill it together, and 1/2^*n* if in turn.

**Test.** `TestLagOfAnotherShardOnAFullFollowerBlocksNoRevocation`.

**Cost.** A single shard stops following after 4 MiB of the last 8 MiB.

**Still open.** The shard whose own lag does not fit commits nothing (`TestRevocationCommitsWithAFollowerThatHasNoSpaceForItsLag`). Two of its three replicas have
then failed, and a Raft follower acknowledges an entry only with all earlier ones. Neither way around that was built:

| Option | Why not |
|---|---|
| Skip the lag, and start from the leader's position | Without a complete majority of peers, such skips [have lost receipts](skips-delete-acknowledged-records.md). |
| Refuse events once any follower is full | One failed replica would stop the shard. |

A later analysis, without code, found no safe fix within Raft. A receipt needs the full follower's acknowledgement, since the third replica is down. That
acknowledgement stands for all earlier entries, which do not fit. If the follower gives it without them, its log is the most recent one after the loss of the
leader's disk, so only it can be elected, and it cannot supply the entries that the third replica has yet to commit. One lost disk could then lose receipts. Only a protocol
whose logs have holes, and whose elections merge them, avoids that.
