# Removed keys, the row store and the saver

An independent model-run test with real processes, and a review of the tests that changed since 8709d7a4. It found [one bug](../bugs/removed-keys-of-another-version.md), by reading the code.

## What held

| Subject | Check |
|---|---|
| Equal, complete answers | Eight views of a build with retentions of 3 and 15 s and runs of 4 keys, against one unchanged view in which no row expired. They tailed, attested, replayed a compacted log, began from snapshots, or restarted after SIGKILL. One cache directory was full, and one had flipped, zeroed, truncated, deleted or outdated files. Each run opened a port, erased events and keys, and restored a backup with loss. 3,294 calls of `get` and `holdings` before the fix, and 1,836 after it, had no difference and no error. |
| Erasure | After each round, no cache directory or shared memory had the marker of an erased event. |
| SIGKILL under load | The unchanged build, with 100,000 expired keys and rows of up to 3 KB. After 20 kills, with 10 erasures between them, all five views had one digest. |
| No replica | With two of three nodes killed, `get --min-position 0` answered for a live and an absent key, and gave `no_quorum` for one that had expired. |
| Revoked attester | A new view replayed. One that had its rows but had lost its set stayed without the set: its first `holdings` of 25,000 rows was right, and took 13 s in place of 0.5. |
| Examples of 8709d7a4 | `parcels` with its attesters, the Go examples and the proxy's clients build and run. The TypeScript example was not run. |

No run had an object store.

Not changed:

- `get` of a shipment whose row has expired gives no state, even if its container has an open hold. 8709d7a4 has that rule too, and the manual now says so.
- For an absent key, the command still asks the replicas for `if_last_position`. Without a majority, it warns and omits that.
- The production workload expires no row, so its views' sets are empty.

## Changed tests

| Test | Verdict |
|---|---|
| `TestCompleteRowsReadsOnlyKeysWithExpiredRows` | Weaker: it lost the case of 60 keys without the set. Such a call now reads all their histories, as the changelog says, so it fails if one is evicted and the object store is down. The case is back without evictions, and checks the states. |
| `TestHoldingsAreConfirmedAtThePositionOfTheirPage`, `TestShipmentsWhileTheHistoryOfAStubIsUnavailable` | Unchanged, but weaker: an old shard without an expired row no longer takes the path that they test. Each now expires a row. The benchmarks in `test/commands/query_benchmark_test.go` were not checked for that. |
| `custody/cost_test.go` | Stricter: an expected failure became a limit of 0 searches, beside an expired key. |
| `custody/survey_test.go` | One test moved unchanged, and the other went with the survey. `custody/expiry_test.go` checks the answers for expired ancestors and spellings. |
| `custody/{expiry,join}_test.go`, `view/payload_test.go`, `expired_candidates_test.go`, `rowstore/expiry_test.go` | As strict. Only removed fields and calls, a renamed function and a benchmark's metric changed. |
| The row store's test of payloads outside the rows | It came and went with that mechanism. |
| The [driver with expired keys](../measurements/removed-keys.md) | Its `get` case is as strict. Its `holdings` case divided the nodes' CPU by 400,000 rows although half had expired, which doubled its limit. It also passes with 200,000. |
