# Erasure in batches

## Problem

Erasing 200,000 single events made `holdings` answer `not_ready` for 97 s. Each row took its own request, and every index query waited until no row of the shard was pending.

## Rebuilds

| Option | Result |
|---|---|
| More concurrent requests for single keys | Not built. Each would still carry and decode a tombstone of 1,000 targets. |
| Keep each row's events in the view | Not built. Memory grows with the history. |
| One search for 1,024 keys, distributed over their rows (chosen) | Each row is still checked against its history hash, and reducers do not change. |

A failed batch is divided by eight until a row is alone, and a lone row streams its history from each replica in turn, as before. That one rule covers an evicted event during an
outage, a false replica, a history over 32 MiB, and a node without the new selector. Batches use a quarter of the cores, and rows that a reader waits for come first.

## Queries

A rebuild gives a custody row no holder or parent that it lacked, unless it has evicted one or a declaration withdrew it, and the index lists those rows.
So a scan reads pending rows as they were, and then confirms only those that it may depend on. `TestHoldingsDuringRebuildsMatchModelOrAreRefused` fails without that step.

Two first attempts were wrong:

- The scan waited until none of its rows was pending, which each further tombstone can prolong. It now fixes its position and confirms a fixed set.
- The undo log dropped an erased key from each interval, one for each recent page. That took 1.1 of the tail's 2.6 CPU seconds in a profile of 5 s. It now lists states by key.

## Measurements

`BenchmarkQueriesDuringErasure/events`: three nodes, one view and the writers on 8 cores without AVX-512, with data in tmpfs. One run of each.

| Build | Visible p99 before; during | Slowest `holdings` during | `holdings` at the last tombstone | All rows rebuilt and hashed, of which the client's pacing is 5 s |
|---|---|---|---|---|
| With both first attempts | 24 ms; 2,900 ms | 330 ms | 2.9 s | 10.8 s |
| Without them | 40 ms; 1,010 ms | 129 ms | 0.93 s | 10.7 s |

The two corrections were measured only together. **Other keys' visible p99 is still 25 times the normal one.** Receipts stay at a p99 of 34 ms, so the view lags. Its tail spends about 4 µs on each target,
and shares the table with the commits of rebuilds; what else delays it is not known. The digest equalled a replay's in both runs.

## Limit

While a key's history is in an unreachable store, no view can answer what depends on it: `TestEqualRowsHaveDifferentHoldersAfterOneErasure` has two equal rows with different holders after one erasure.
Only a view that stored every event could tell them apart.
