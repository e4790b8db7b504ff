# Versions, ordered indexes and the fact cache

[The decision](../decisions/versions-and-ordered-indexes.md) has the design. Each figure is one run of the independent model-run test that found the cliff, between `924d5d10` and `fce0fbca`.
**The runs are not like for like.** Three nodes, the views and the load shared 3 cores of a busy machine, at 3,000 events a second. The figures for `8709d7a4` had 8 cores and 10,000 events a second.

| Case | `8709d7a4` | After |
|---|---|---|
| The first 10 keys of a party with a million, over HTTP | 2 s | p50 0.8 ms, p99 6.7 ms |
| The same with 8 callers | All time out | p50 3.2 ms, p99 19 ms |
| Other keys' visible p99: alone; beside 1 and 8 such callers without a pause | Not comparable | 27; 116 and 65 ms. Ack p99 rose from 15 to 100 and 46 ms, so the shared cores account for much of that. |
| All of that party's keys | About 200 s, extrapolated | 0.6 s |
| The first page, which builds the index of those keys | 2 s | 5.6 s |
| `holdings --limit 1000` of 200,000 keys in a split port, as a command | Not measured | 53 ms; the first 2.2 s |
| `get` of a parcel whose former container has 100,000 events, after a new one | 1.3 to 2.3 s | 1 ms; at 10 a second p50 3 ms, p99 12 ms |
| Other keys' visible p99 while a container with 100,000 items changes hands every 2 s, beside 40 pages a second | 6.9 to 10 s | 411 ms, against 43 ms in a view without queries |
| Those pages, of 5,000 keys | Not measured | p50 2.3 s, with the view at its 0.95 cores |
| A party with one key, just after 10,000 crates got their 32nd and their 33rd packing | 1 ms; 9 s or a timeout | 1.1 and 2.7 s, and then 1 ms. The test was adapted to build the index first. |
| Node CPU for the first `holdings` of an old shard | 113 to 138 µs a row | None measurable |
| Node CPU for a `get` with a minimum position in a split port: 1 caller; 32 | Not measured | 1,769; 182 µs, idle work included |

The last row misses its target of 50 µs. The answer must cover the present head of the country's shard, and only concurrent reads share that confirmation.

## A view without queries

`viewbench` with 200,000 keys and a backlog of 4,000 events, both builds at once on the busy machine:

| Build | CPU for an event, against `e690f530` |
|---|---|
| `924d5d10`, with an atomic store for each entry | 1.02 in each of 3 rounds; 0.91 to 1.29 in 5 noisier ones |
| The same without that store | 0.88 to 1.12 in those 5 |

The difference is within the noise. The store is a memory barrier, so it now runs once for each batch.
