# Review: continuous archive, second store and flat disks

Model-reviewed: `1f94703`, `00be455`, `f564275`, `641c06c`, `cf7d00e`, `b4cca24`, `82e01df`, `4ef9738`, `9102583`, `d074164` and `af146b1`.

## Defects fixed

| Defect | Fix | Test |
|---|---|---|
| A former node kept giving receipts after a restored country had taken the store. | A replica refuses appends and reads while the store's owner has a later epoch of its registry or shard. | `TestCountryIsRehearsedAndThenRestoredWithoutItsNodeKeys`, `TestShardStopsForALaterEpochOfItsOwn` |
| A second store that was added later had no owner record. A handover of it got number 1, below the first store's 2, so both clusters owned it. | The owner copies its record to both stores, and a node reads the epoch from either. | `TestFormerOwnerSeesAHandoverOfASecondStoreThatWasAddedLater` |

A superseded node does not exit: it may only be behind, and a rehearsal's mistaken `store take-over` could not be reversed without running nodes.
Appends never wait for the store, so a node that cannot read it keeps serving, also after a restart. At feature level 1 no epoch exists to compare.
`TestRestoredCountryChangesTheStoreOnlyAfterAHandover` now hides the owner records while the former owner erases, and then requires the refusal too.

## Checked

- A rehearsal and a restore by the manual, on a directory store. An erasure and a revocation that were 6 s old held. Six seconds after the handover, no decompressed object or new disk had the erased bytes.
  An erasure just before the loss of all nodes was lost with the tail, and its event was served again. The manual now says so.
- By reading: an outdated reference is durable, and the schedule is empty after a restart, so its rewrite is due at once. A follower starts within half of the margin.
  The schedule assumes 8 MiB/s for each shard, which over 32 shards with simultaneous rewrites do not get at the default `background_bytes_per_second`. That was not run.
- Only `writerstate` uses `EstimateSequence`, for positions relative to revocations and rotations. Duplicates use the exact lookup.
- A local hash authenticates each derived block, and the checkpoint each state, so damage gives an error and no absence. `TestDerivedObjectsAreStoredAndRepaired` is new, and passes on SeaweedFS.
- `derived/` keeps key hashes, as stubs do. It also keeps the hash of an erased unlisted spelling's canonical key, which only a rebuild removed from a local index. The manual now lists that.
- The three tests that delete `tails/` keep their assertions, and the archive simulation its final check. The simulation expedites every rewrite, so only unit tests cover the deadline.
- Agreed: a head beyond the last headless object stays a refusal. Its root needs lost records, so nothing authenticates that object's order and timestamps.
- Memory: over 4.3 million events in 15 minutes, RSS went from 0.29-0.49 GB to 0.46-0.66 GB, with 110 to 124 goroutines and at most 162 MB of live heap. The part that grew steadily
  was the cache of 128 directories, at about 0.27 MB each. The collector's headroom is up to four times the live heap. No leak was found.
- `FuzzDeltaRoundTrip` passed 12 runs of 5 s. Go's coordinator suppresses the error of `-fuzztime` only if its child context has already ended, which is a race.
  That would explain a failure without an input, but was not reproduced.

## Open

`TestPromisesHoldWhileTheObjectStoreFails` failed under the race detector at a load average of 100 to 190 on 32 cores: its final `compact` exceeded two minutes.
`40d2ae6`, before these commits, also exceeded that timeout under similar load, while it read the history. `TestOperatorGuidesRunUnderLoadWithNoFailedAppend` passed in 87 s.
Recovery from a wiped disk and from an old image took 86 and 105 s, against 15 and 23 s at `40d2ae6` in a later run with another load. A regression is neither shown nor excluded.
Candidates are `PrepareObject`, which serializes rewrites behind rounds of the tail, and the 32 directory files, which add a request to most reads of its 300 segments.
