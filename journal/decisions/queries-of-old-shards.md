# Queries of old shards

## Problem

A key can have its row in one shard and its hand-over in an expired row of another. So `holdings` of several old shards searched each for all keys of the others, at every call:
19 to 25 s for three shards of 100,000 rows. Benchmarks missed it, because their shards were new.

## Options

| Option | Result |
|---|---|
| Keep a compact row of every expired shipment | Not built. It would delete all history reads, but memory, snapshots and starts would grow with the history until rows can be non-resident. |
| A filter of expired keys in the snapshot | Not built. It also grows with the history. |
| A join index in a view that has all of the shards (chosen) | Memory only for needed keys. Each key is searched once, new ones in the background. |
| Build that index at every view's start | Only with `--index-holdings`. For three shards of 300,000 SSCCs it cost the nodes over 940 CPU seconds, which no restart of many views can afford. |

The index also records where a needed key is absent, so that `get` and `holdings` search no other shard for it. The search at each call remains for shards in separate views, so no history-reading code became unneeded.

## Measurements

`BenchmarkQueriesOfOldShards`, one run of each, with data in tmpfs. **The machine had a load average of 70 to 170 on 32 cores**, which made an unindexed `get` take 11 to 13 ms in place of 4.8.

| Rows and expired rows in each of three shards | First `holdings` | Later, p50 | `get` afterwards, p50 |
|---|---|---|---|
| 300,000 and 300,000 | 501 s | 400 ms | 0.46 ms |
| 30,000 and 300,000 | 24 s | 237 ms | 1.4 ms |
| 300,000 and 3,000,000 | Failed with `no_quorum` | | |

On 8 idle cores, the second case took 8.3 s at first and then 58 ms over HTTP (120 ms for the command), and `get` 0.61 ms (58 ms for the command).
The earlier code did not finish the first case's setup and two calls in 150 s on 8 idle cores, nor did this one.

I expected the first call to take about as long as one earlier call had at 100,000 rows. Of the CPU in a profile, 71% was the nodes' index lookups, since each spelling of each key loads a page of each run.
A bit filter for the postings in memory gained little: one shard's first call went from 14.4 to 13.4 s.

Still open: filters for local runs, searching only canonical keys where a shard never admitted others, and serving the expired states of a party's candidates from the index, which each call still reads.

## Old shards in benchmarks

A node's `initial_log_age` backdates a new shard up to its first requested checkpoint, which then expires rows as a real day would. Shortening the retention would have measured another view.

## The first call

The index still does not arrive with a snapshot. Whether a key has an expired row in *another* shard is no function of one shard's log, so no attester of that shard can sign it.
A set of all expired keys in each shard's state would be, and grows with the history. So the search stays, and costs less:

| Change | Why |
|---|---|
| In a country that was never at feature level 1, only the canonical key is searched. | An SSCC has about ten spellings, and the unlisted ones took a second request. Admission, not the verifier, refuses them, so an upgraded country's shards keep the full search. |
| A *survey* of 131,072 keys comes first, in requests of 2,048 hashes in ascending order. Only keys with an event outside their row, and their descendants, take the earlier path. | With 256 keys in a request, each hash loaded its own page of 128 postings in each run. |

`BenchmarkQueriesOfOldShards` with 300,000 rows and as many expired ones in each of three shards, on 8 idle cores, without AVX-512 and with data in tmpfs. Two runs, the second under `perf`:

| | Before, from the section above | Now |
|---|---|---|
| First `holdings` | Setup and two calls exceeded 150 s | 14.0 and 15.1 s |
| Later `holdings`, p50 | | 47 and 52 ms |
| `get` before any `holdings`, p50 | 4.8 ms | 2.0 and 1.8 ms |
| `get` afterwards, p50 | | 0.54 ms |

With ten times as many expired rows, one run took 34.7 s for the first `holdings` and 53 ms for later ones; `get` took 2.9 ms before them and 0.54 ms afterwards.
The two changes were not measured apart, nor was an upgraded country. The target of 100 ms for the first call is still missed. The replicas' page lookups remain the largest cost in a profile.
By their count, most are now those of the 90,000 keys with an expired row, which are too sparse to share pages.

On two noisy cores at 8709d7a4, with 3 shards of 30,000 rows, the survey took the first `holdings` from 16.0 and 19.0 s to 2.5 and 2.8 s.
