# The object store as the backup

## Problem

A country that lost every disk lost all since its last manual `backup`, and `restore` verified the whole history before the first append. The store held most of those records,
but no signed head, so `recover` took their order and timestamps on trust. An erasure could also rewrite an object for a tombstone that was then lost.

## Decisions

| Choice | Rejected | Why |
|---|---|---|
| A head is stored with the inclusion path of an object's last chain hash | A head of exactly that size | Replicas sign the ends of batches. A chain hash commits to all earlier records, so one proof also covers the objects of earlier releases. |
| A separate object for a segment's head | A member of the segment | The released format stays readable, and no history is rewritten. |
| Chunks for each shard | One object for all shards of a node | An erasure or a sealed segment would rewrite other shards' records, and ownership is by shard. The price is 9 requests in 3 s for each active shard, and 2 listings in 7 s. |
| Multipart uploads, 5 of those requests | One `PUT` | Nothing can abort it, so erased content could appear after `compact` has succeeded. |
| Each round starts from a listing | State in the uploader | Takeover, a restart and a lost chunk then need no code of their own. A chunk yields only to higher generations that were read back, so rounds need no lock. |
| Followers list the store | They ask the leader | They then also cover a leader of an earlier release, or with another store. |
| A `start` object records the end of the stored segments | Each replica infers it from its references | A follower that syncs late would upload a segment again as chunks. |
| A restore starts from a checkpoint's state | The state at the segment's end | No hash authenticates that. The replay is at most 2^20 entries. |
| A restore leaves the segments to the backfill | `AdoptObjects`, as in `recover` | That reads every object's directory and postings first. |
| The root keys continue the registry offline for new nodes | The operator's `configure` key | Only they can endorse a replica set without the former one. |
| A second store gets every upload, and a repair is a new generation in both | A task that copies objects | A copy could bring back an object that an erasure has deleted. The price is that archiving stops while either store is down. |

None of the rejected options was built or measured.

## Numbers

At `1f94703`, with three nodes on 8 cores, a `file://` store and a shared disk. [Performance](../../docs/performance.md#restore-from-the-store) has the restore times.
At 30,000 events a second, three kills of all nodes lost 14,000, 108,000 and 170,000 events: 0.5, 3.6 and 5.7 s.
The nodes took 1.3 to 1.8 cores at that rate, against 1.8 to 1.9 without the tail, on a machine too loaded to show a difference. A busy shard uploads its records twice.
With 2,000 events a second over 200 shards they took 2.05 to 2.09 cores, against 1.83 to 2.01. The median acknowledgement was 62 to 124 ms, against 50 to 64 ms, with the store on the disk of the nodes and that machine overloaded.

## Wrong guesses

- The uploader looked at the head only between rounds, so a slow round delayed the next one and hid its own duration from the age. It now looks after each chunk. The losses above precede that.
- Consecutive changes shared one read of the owner for 0.5 s. A node then recreated a store that had just been unmounted. Each change reads it again, and only a marker creates the directory.
- A failing erasure round kept new records out of the store. The two are now independent.

## Limits

- A store that loses its newest chunks is indistinguishable from an earlier one. Only a consumer's head shows it.
- A head beyond the last object cannot cover objects without a stored head, since its root depends on records that are lost. `recover` names such objects, and keeps them in the store.
- A former node serves clients until it has read the new owner; see [the review](../reviews/object-store-growth.md).

## Tests

`TestRecoveryTakesNoObjectWhoseEntriesTheStoreHasReordered` was an expected failure. `TestRecoveryAddsAnObjectWhoseTombstoneIsLostAfterALostObject` remains one for the objects of earlier releases;
`TestTombstoneIsStoredBeforeAnObjectIsRewrittenForIt` is its case for new ones. `TestStatusNamesTheErasureThatARecoveryHasLost`, `TestRecoverKeepsTheEventsThatOnlyTheObjectStoreHolds`
and `TestSecondClusterOnlyReadsTheStore` now delete `tails/` to reach their situations.
