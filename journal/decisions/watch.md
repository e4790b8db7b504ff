# Watchers repeat a query, and the change feed is a projection of the log

## Problem

An application could learn of a change only by polling `get` and `holdings`, or by subscribing to a whole shard and repeating the custody rules. A broker with `read-own`
could do only the first. A copy in SQL had to handle rejected entries, stubs, two kinds of target and the cursor itself.

## Options for watch

| Option | Verdict |
|---|---|
| Filter the change feed by key | Rejected unbuilt. A holder also depends on containers, spellings, claims and expired rows, which only a view resolves. Each subscriber would verify the whole shard. |
| Queue row changes for each watcher | Rejected unbuilt. A queue needs a bound and a policy for overflow, and holds content that an erasure must find. |
| Update a party's holdings key by key | Rejected unbuilt. It would be a second implementation of `holdings`, including its two indexes of expired rows. |
| Subscribe to the rows that an answer has read, and repeat the query when one changes | Chosen. A watcher holds its terms, its last answer and one wakeup. The answer is that of `get` or `holdings` by construction. |

The price is that states between two reads are skipped, and that each change of a party's holdings costs a whole listing. A pause of three times a read's duration bounds that cost.

Two inputs have no term: an expired row that a new row continues, and the entries that open a port. A watcher that may depend on them reads again at each heartbeat if its shards have advanced.

`TestWatchersMatchQueries` and `TestWatchersOfSeveralShardsMatchQueries` step watchers without any wait, so a missing term is a wrong state and not a delay. They fail without the terms
of parents, without those of erasures, and without the read at a heartbeat.

## Measurements

10,000 watchers of one view of one young shard, on 8 cores without AVX-512, with no other load on the view. Each cell has the p50 and p99 in ms of the worst of three runs.
`BenchmarkWatchers` in `custody` measures from before the append to a log in memory. `BenchmarkRemoteWatchers` in `test/commands` measures from the receipt, with 10,000
streams whose client shares those cores with the view and the node.

| Watched | In the view's process | Over the API |
|---|---|---|
| 10,000 keys | 0.18, 0.48 | 0.44, 1.3 |
| 100 keys | 0.47, 0.95 | 1.7, 5.3 |
| One key | 6.2, 13 | 53, 146 |
| One key, when each watcher ran its own query (one run) | 104, 718 | 148, 270 |
| 10,000 parties with 20 keys each | 0.44, 0.85 | |
| 100 parties with 1,000 keys each | 8.6, 25 | |
| One party with 100,000 keys (one change a run, in the pause after the first read) | 5,400 | |

The target of 20 ms at p99 is missed when one change goes to 10,000 streams, and for parties with 1,000 keys or more. The first guess was that a read is cheap enough for each watcher to
run its own. It is not for a popular key, so equal watches share a topic, which also makes the view's commit wake one goroutine instead of all.
Shards with expired rows, whose reads ask the replicas, and watches of several shards were not measured.

Without a watcher, the index does up to two atomic loads for each change. An insert into the custody view took 3.3 to 3.7 µs with them and 3.3 to 3.8 µs without, in three alternating runs.

A stream that read nothing during 600 changes of 60 KB had 70 of them in its buffers, and was disconnected. The view kept answering.

## The change feed

`ReadChanges` maps a Consumer's batches, and so adds no verification of its own. After a restore with loss, going back to the last common cursor is not exact: the lost entries may
have erased earlier rows. The example therefore deletes the shard's rows and reads it again.
