# Ownership of the object store

## Problem

A store was marked only with its country. A restore that was rehearsed with the saved `node.json` had the same shard IDs and chain hashes as production,
so its erasure replaced production's object and deleted the only copy of an event. A second cluster aborted the first one's uploads, and `status` advised deleting its objects.

## Options

| Option | Result |
|---|---|
| The registry's ID in the marker | Stops a second cluster, but a rehearsal has the same ID. |
| The registry's epoch alone | A data shard can be recovered while its registry has no leader, and so no new epoch. |
| A lease that the owner renews | Production may be down during the rehearsal, and then loses the store. |
| `recover` takes the store | A rehearsal runs the same commands as a real restore. Only the operator knows which it is. |
| **Owner records for the registry and for each recovered shard, and an explicit handover** | Chosen. |

## Decisions

- Records are numbered and written once, with `If-None-Match: *` or a hard link. A directory has no portable compare-and-swap, but both stores can create exclusively.
- The check wraps the bucket, so no present or future caller in the storage can omit it. It reads the store before each change: three small requests, or four for a recovered shard.
- A replica outside a Raft group owns nothing. A restored one would otherwise pass as the old epoch until its recovery.
- The registry's record has the feature level. A backup from before `upgrade finalize` records no epoch, but has a lower level than its production.
  The record also has the chain hash of the entry that raised the level, so that backup's own upgrade does not make it the owner. [The review](../reviews/recovery-fixes.md) has the alternatives.
- A recovery that only names a lost node needs the handover too. A rehearsal on a copy of one disk looks the same.
- `restore` uploads to an owned store only with `--upload-missing`, and otherwise keeps such segments on its disk.

## Limits

- The store cannot make a deletion conditional on another object. A request that has passed its check can take effect after a handover. It completes an erasure that the former owner committed while it owned the store.
- Copies of a majority's disks resume without `recover`. They have production's keys, logs and epoch, so nothing distinguishes them from it.
- At feature level 1 a recovery has no epoch, so only a cluster with another registry is kept out.

## Tests

`TestOnlyTheLastHandoversHistoryOwnsTheStore`, `TestOneOfTwoConcurrentTransfersSucceeds`, `TestRestoredCountryChangesTheStoreOnlyAfterAHandover` and `TestSecondClusterOnlyReadsTheStore` are new.
The tests in `test/archive/recovery_test.go`, and `TestStatusNamesTheObjectsOfAShardThatTheRegistryLacks`, now run `store take-over`.
`TestCompactNamesTheObjectsOfALostShardWithItsName` lets its cluster claim the store before it adds foreign objects.
