# Inherited holds, the fact cache and ordered indexes

An independent model-run test with real processes on three shared cores, and a review of the tests that changed since dc62ca92. It found [seven bugs](../bugs/releases-of-inherited-holds.md) in releases and erasures, and [a quadratic read](../bugs/deep-ancestry-stalled-get.md).
The runs used the code before those fixes, with a retention of 1 s.

## What held

| Subject | Check |
|---|---|
| No writer without `hold` lifts a hold | Plain releases, the `release_type`, a forged link, declarations, backdated emptyings, a cycle, 100 repackings and their withdrawals, and expiry, in a country's shard and two ports. |
| Equal answers | 67 rounds over six seeds of packings, repeats, declarations, holds, checkpoints and erasures of each kind. Four views tailed, replayed, began from a snapshot, or restarted after SIGKILL or SIGTERM. Their answers over HTTP were equal, paged holdings matched `get`, and no hold ended without a release or an erasure without links. |
| Pages under writes | 40,000 keys, 24,524 entries and 69 erasures in 25 s. All 1,290 pages and scans matched a model at their positions, and none listed an erased key. |
| Object store outage | With the history evicted, `get` of an expired, held key and `holdings` gave `not_ready`, never absence. Once cached, both answered during another outage. |

One further case had a lot on two pallets, across a port's opening. No run had a revocation or a recovery.

| Call in the run under writes | Median | Slowest |
|---|---|---|
| `OrderedIndex.ListKeys`, 500 keys | 1.3 ms | 563 ms |
| `ScanRows`, 40,000 rows with JSON decoding | 198 ms | 346 ms |
| `viewclient`, a new reader and 500 holdings of a port | 76 ms | 1.4 s |
| The same for all 20,000 | 136 ms | 1.4 s |

Any writer can make a key's `get` slow. With 3,000 invented former parents it took about 0.8 s, against 0.05 s. The hold stayed.

## Changed tests

| Test | Verdict |
|---|---|
| `event_id`, `quantity`, `respelled_events`, `stored_hashes`, `lots_test.go` | As strict. A hold from the start would now pass whatever is unpacked, so placing it after the events keeps what they test. |
| `custody`, `retention`, `shipments.txtar`, `TestRecreatedRowKeepsContainersAndTheirHolds` | They expect the new rule. The former results still follow a release, or show as the lost container or holder. |
| `model`, `property` | Stricter: every prefix, the holds of merged shards, and the lists of contents and of held keys. |
| `TestInterruptedHoldingsContinueAndThenReadNoHistory` | As strict: one search in all. |
| `TestErasureDuringAHistoryReadReachesTheIndexAndTheCache` | Stricter: it searches the index and the cache for the erased holder. |
| `TestHoldingsFollowAnExpiryAfterTheFirstQuery` | Weaker: the expiry is between two queries, and was within one. `TestHoldingsKeepContentsWhoseContainerExpiresDuringAHistoryRead` restores that case. |
| `TestHoldingsReadHistoryOfChangedContainerOnce` | The confirmation step that it interrupted is gone. The count of searches stays. |
| `test/commands/expiry_test.go` | As strict. It empties the cache before the outage, and expects the documented `not_ready`. |
