# Followers wrote through their disk's reserve

**Found by** an independent model-run test of replication.

**Symptom.** Appends filled a follower's smaller disk to the last byte. `shard move` exited with 0 and freed nothing, because the node could not store the registry's change.

**Cause.** The reserve only refused new entries. A follower stored whatever the leader sent.

**Fix.** A follower stores entries until 48 MiB are free, and 8 MiB more, which keeps quiet shards current. It then drops appends and stops catching up. The registry is exempt.

A first version stopped 8 MiB below the reserve unless its peers seemed to need it. A model-run review showed both errors of that guess: it blocked an emptied peer's
return with 240 MB free, and filled the disk when a peer stopped. The rule now depends only on the disk.

**Tests.** `TestFollowerKeepsSpaceForTheRegistryAndCatchesUpLater`, `TestFollowerBelowItsReserveLetsAnEmptiedPeerRejoin`.

**Cost.** A follower without room for its lag counts as failed: it stops serving after `max_staleness`, `compact` waits for it, and with a second replica of three down not even a revocation commits.
