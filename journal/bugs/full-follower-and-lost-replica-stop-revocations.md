# A full follower and a lost replica stop a shard's revocations

**Found by** a model-run review of the followers' reserve. `TestRevocationCommitsWithAFollowerThatHasNoSpaceForItsLag` is the expected failure.

**No fix is possible.** Two of three replicas have failed: one is down, and the other cannot store the log. A receipt promises a majority of disks, for the entry and for the whole chain below its head.
[The alternatives](busy-shard-took-all-follower-space.md) either lose receipts with one more disk, or let a single full disk stop the shard.

The key appends nothing meanwhile, since no entry commits. A revocation for `'nl/*'` is kept by the other shards, and precedes the entries that this one takes afterwards.
