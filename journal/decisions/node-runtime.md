# The node's runtime

`internal/replica` decides and performs no I/O. These are the decisions about the process around it.

## Where the configuration comes from

A node learns its peers and shards from the registry, which is itself a shard whose replicas need peers.

| Option | Verdict |
|---|---|
| Replicas of the registry read their own applied state; other nodes follow it | Not built. A replica that is stale, or was removed while it was away, needs the new registry to find the peers that could send it the new registry. |
| One store that is fed by Raft or by peers in turn | Not built. Every switch has to reconcile the apply point with records that came another way. |
| Every node keeps a separate verified copy, and acts only on that | Chosen. The registry is small, so a second copy on three nodes costs nothing. |

The copy is synced before a replica is started from it, so the write-ahead log never has records of a shard that the
node does not know. It is also what the read API serves, so `registry_position` always describes it.

## Catch-up does not use the public read API

The first plan reused the client's consumer. It serves nothing above a majority-signed head, and that deadlocks: A and
B commit position n, B dies before it signs, and C needs A's snapshot at n. No head covers n until C signs, and C
cannot sign until it has fetched. `PeerService` therefore reads up to the applied position, for nodes only. The
receiver checks every signature and grant itself, and ends at the chain hash in the leader's snapshot.

A replica that lags far verifies from the last checkpoint to the snapshot without storing, starts its store there, and
backfills. That downloads up to one checkpoint interval twice. Storing from the checkpoint would save it, but the
checkpoint's state is only proved when the chain reaches the snapshot, so a crash in between would leave an unproved
apply point on disk.

## One connection for each pair of nodes

With one connection in each direction, a black hole in one of them is invisible to its sender for as long as TCP
retransmits. With one shared connection, both ends see silence and redial after 3 s. Shards take turns on it, with a
bounded queue each; only a shard with an empty queue may add a message past the total limit.

## Overload

One global limit lets a shard without a majority, or one flooding writer, take all the memory. Fixed shares waste it,
because 200 shards and 20,000 writers are mostly idle. The budget uses dynamic thresholds instead, as switch buffers
do: the allowance is a fraction of what is still free, so some is always left for a newcomer.

The replica's queue is first in, first out, so it holds at most 16 MiB. Any longer backlog waits in front of it, where
writers take turns and entries that waited 1 s are refused before their signatures are checked.

## The restart marker

The marker must not outlive a reboot: one on a disk could hold an older token after a power loss, and all nodes
would then discard their logs at once. Refusing every directory that is not a tmpfs would have excluded test
directories and macOS. The boot ID in the file's name makes any directory safe.

## Erasure and serving

A replica that was away may hold content whose tombstone it has not seen. Refusing all reads until a majority
confirms it would break reading a shard that has lost its majority. The replica stores the time of its last
confirmation, and serves records for one erasure deadline after it.

The first version confirmed and compacted in one loop. A bulk compaction longer than the deadline would have stopped
the confirmations on all replicas together, and with them all reads. They are separate goroutines now, and the
compaction before a returning replica serves is limited to a minute for the same reason.

## A full disk

Three nodes ran under load on a 700 MB tmpfs that was filled to the last byte three times, for 5 s and more. Appends
were refused with `overloaded`, reads continued, and appends resumed 0.27, 0.82 and 0.36 s after the filler was
removed, with every receipt on the chain. A node that was killed meanwhile could not start until there was space,
because the index database writes when it opens.
