# Custody rules that do not depend on delivery

Version 1 folded events in log order into five slots. A late or repeated hand-over brought back an earlier holder,
one release lifted every hold, and erasing a hold's payload lifted it too. Only `delivered` removed a row.

## A row is a set of facts

A row keeps hand-overs, packings and withdrawals sorted by event time, and a query derives the answer. The latest 32
of each kind are the same set in any order of delivery, which a fold of the oldest slots is not. The facts stay
encoded, so an event without one only copies them. Each costs 31 bytes and its identifier.

An error declaration now withdraws every delivery, so an event's identity matters. Version 1 hashed only the custody
facts, which would also withdraw a corrective event that changes anything else. Hashing all members was not enough:
narrowing makes the copies of `[a, b, wrong]` and `[a, b, c]` under `b` identical. A narrowed payload therefore carries
a hash of the original lists. It lets a reader confirm a guess of an erased identifier, as the permanent key hashes
of the same entry already do. Adding a derived `eventID` would have changed whole payloads too.

## Holds keep a row, so expiry needs state

Expiry must depend only on permanent fields, or a replay of a compacted log removes other rows than a live view did.
Holds qualify once `Reduce` sees erased events. But a row that is a stub in a snapshot has no state, and cannot tell
whether a release ends its last hold.

| Option | Cost |
|---|---|
| A second, permanent state in each row | A new snapshot format, and bytes in every row. Not built. |
| Rebuild the stub from the key's history at its next event (chosen) | One history read for each such row |

For the same reason a container's hold cannot keep its contents' rows: packing is in the payload, and
[a query reads it from the history](expired-rows.md). And `Reduce` must
never fail, since a payload that made the state too large would skip a hold, so holds and facts are bounded.

100 random histories of the model test passed with the rebuild disabled. `TestStubbedRowOfSnapshotExpiresLikeLiveRow`
has the schedule that needs it.

The leader requests an idle shard's daily checkpoint. Changing `IsCheckpointDue` instead would make a new replica
derive other entries from an old one's stored proposals.

## JSON

Times for the benchmark's JSON payloads of about 700 bytes, on one core of a loaded machine:

| Parser | Validate | List members |
|---|---|---|
| `gjson` (chosen; already a dependency) | 1.3 µs | 2.6 µs |
| `fastjson` | 2.3 µs | 1.1 µs |
| `encoding/json` into a map | both: 16 µs | |

None parses such a payload in 1 µs. A payload that has neither a part of the member's name nor a `\u` escape cannot
have the member, so it is not parsed. That test is exact, and covers the benchmark's payloads, which have no
`eventTime`. Version 1 read a leading `holder` in 0.9 µs because it stopped there, and so accepted truncated JSON.
Finding the first byte with `bytes.TrimSpace` took 23% of `Reduce`, since it decodes UTF-8 at both ends of binary payloads.

## Pages of holdings

Pages need key order, and the index is a hash set. A scan in one `ReadAt` paused the shard for 3.7 s at a million
keys. An ordered index would store each key again and still not order the contents of containers; it was not built.
The scan now yields every 256 rows and revisits what changed, and takes 2.2 s.
