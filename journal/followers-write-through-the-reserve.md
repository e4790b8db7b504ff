# Followers wrote through their disk's reserve

**Found by** an independent model-run test of replication.

**Symptom.** Appends filled a follower's smaller disk to the last byte. `shard move` exited with 0 and freed nothing, because the node could not store the registry's change.

**Cause.** The reserve only refused new entries. A follower stored whatever the leader sent.

**Fix.** While the live voters with space are a majority, a node below its reserve takes 8 MiB more, which keeps quiet shards current, and then drops appends and stops catching up.
If they are no majority, events are refused, and it stores the revocations and tombstones. The registry is exempt.

**Test.** `TestFollowerBelowItsReserveLagsUntilItHasSpace`.

**Cost.** Such a follower of a busy shard stops serving after `max_staleness`, and `compact` waits for it.
