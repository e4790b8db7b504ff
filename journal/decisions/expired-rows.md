# Answers after a row has expired

## Problem

A carton's row expired inside a container with an open hold. Its next scan created a row without a container, so `get`
showed no hold. The same loss had other forms: a late or repeated hand-over became the holder, a withdrawn event counted again,
an expired pallet cut the chain to its container, and an expired row of another shard or spelling left the merge.

## Options

Only the last was built, so the others have no measurements.

| Option | Result |
|---|---|
| Keep a row while its container has one | Packing is in the payload, so a replay of a compacted log would remove other rows. The hold may be in another shard. Late hand-overs stay wrong. |
| Let a container's row list its contents | Unbounded rows, and the pallet between them expires too. |
| Mark an answer as incomplete | A row cannot tell that it is not the key's first, so every answer would have the mark. |
| Remember the expired keys | Grows with every shipment, or saturates as a filter. |
| Read the history at query time (chosen) | Exact. Rows, expiry and digests keep their rules. Queries cost more and need a majority. |

## Choice

`View.CompleteRows` asks a majority whether the keys have an event before their rows, 2,048 keys to a request. It reduces the whole history of
those that do. It is skipped while no checkpoint is a day or more after the genesis, since no row can have expired. **Benchmarks on new shards
therefore never pay for it.**

This replaced the rule that a link is unknown once its parent's row may have expired, with the time of each row's first event and the
expiry time in `GetRows`.

## Holdings

At first `holdings` took its candidates from the rows in memory, confirmed each like `get`, and set a flag on every shard older than a day.
It omitted each shipment that only an expired row tied to the party. The model test finds such a case in its first runs.

| Option | Result |
|---|---|
| Read the history only of rows that their own events do not settle | Not built. I expected a recent hand-over to settle a row. It does not: an expired packing can put it in a container that has a later one. |
| Complete a row when it is created | Not built. A search for each new key in every view, on the live path. |
| Complete every row for each page | Not built. Each page would cost as much as the first call below. |
| An index of every party's past keys | Not built. It grows with the history, and a restored view would have to replay the log. |
| A history index, filled on demand (chosen) | Memory only for shipments that have had a row expire and are still needed. |

A row's page follows its first event, so one position says which rows have been checked, and new rows need no bookkeeping. Once a query has
created the index, a new parent, an expiry or a tombstone marks the dependent rows as dirty. A scan confirms only the keys that change while it runs.

A row whose events are all erased has no key, so no list can name it. `get` therefore names no holder for it either.

**Across shards** a shipment can have its row in one shard and its expired hand-over in another, and neither view knows of both. So the client lists
each shard's keys and their ancestors, and searches the other shards for them. It asks the nodes, by hash: a cache in the views would be faster, but
would send every key to other countries. This costs rows times shards for each call: 8 s for 300,000 rows and one other shard. An incremental join inside a view that has both shards was not built.

## Cost

Three nodes and two views on a loaded machine; 10,000 SSCCs of one party with five events each, none expired. One run of each, with 500 calls of
`GetShipment` and four of `holdings`.

| Query | Before a row can have expired | Confirming each key | History index |
|---|---|---|---|
| `GetShipment` over HTTP, p50 | 1.1 to 1.4 ms | 7.1 ms | 7.1 ms; 1.5 ms after a `holdings` |
| `holdings` | 0.14 to 0.18 s | 3.6 to 4.0 s | 1.0 s, then 0.19 to 0.22 s |
| `holdings` with a second, empty shard | 0.39 to 0.55 s | 3.1 to 3.7 s | 1.5 to 1.8 s |

The first call took 1.7 s, under more load, while a search ran up to the last row of its batch and so fetched the rows' own events. It now ends before the
first, if they were all created within the shortest retention. Searching keys with and without a row concurrently did not measurably shorten `get`.

A history is read whole, so one very long one with an expired row delays every `holdings` of its shard after each of its hand-overs.

Nodes have no simulated clock, so the test with real processes builds its views with a retention of one second, through `go build -overlay`.
