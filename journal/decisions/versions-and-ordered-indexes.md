# Queries read versions and ordered indexes

**Problem.** An independent model-run test found three cliffs with one cause: `holdings` computed its answer from the rows at each call, under the lock that applying needs. A page of a party with a million keys took 2 s. A hand-over of a container with 100,000 items stopped the view for 7 to 10 s, since every running scan visited all of them in one step. [The measurements](../measurements/ordered-indexes.md) have the figures after the change.

**Decision.** A read pins a version. One goroutine for each queried set of shards resolves the changed keys, with the code of `get`, into a copy-on-write B-tree. A page is a range of that tree.

## Versions

| Option | Verdict |
|---|---|
| A persistent row store | Every commit would copy, also in a view that nobody queries. Not built. |
| A copy of all facts in the index's goroutine | Consistent without pins, but doubles the facts on the heap, and leaves `get` under the lock. Not built. |
| **Save a replaced row while a pin can see it** | Chosen. A row has its last position, so an unchanged one needs no lookup, and a commit without a pin does one atomic load. |

An erasure drops the saved rows of its key, so a version can lose a row. Custody then reads the history, as it did past its undo log. The pin takes the commit's lock for an instant, since a commit must either see the pin or precede it.

## The index

| Question | Options | Choice |
|---|---|---|
| When to build | At every start; at the first query | At the first query. It costs 5 to 10 µs a key, which is half of an event's whole cost, and most views list nothing. The price is a slow first page. |
| Which state answers | The last finished one; one that began after the query | The latter. Otherwise a list could omit what a `get` has just shown, or show what a tombstone has erased, and a staleness limit would need a second rule. The price: every page waits for a large container's hand-over. |
| A key that needs a history or a rebuild | The update waits; the key is left unresolved | Unresolved, under each party that may hold it. So an outage of the object store stops only those parties, and never the removal of erased content. |
| Who resolves it | The query asks, and waits for the next update; the query, in its own copy of the tree | Its own copy. Waiting starves while reused keys keep returning. |
| Which changes count | Compare states in the commit; a hash of the facts in the index | The hash, so a commit only appends a key. A sensor's reading then resolves none of the container's contents. |
| Across shards | The former join of expired rows; the same index over several shards | The same index. That deleted the join, and gives the command one request for a split port. |

Wrong guesses:

- The hash of the rows seemed enough. `TestHoldingsOfJoinedShardsMatchTheirHistories` found a row that was created and expired between two updates, which leaves the hash as it was. Removals are now reported apart.
- With the scan gone, other keys still seemed frozen for 7 s behind waiting pages. Each page held 8 MiB of its caller's share for responses while it waited, so that caller's `get`s queued. A page now reserves after its wait.

## One instant across shards

A view can be ahead in one shard and behind in another. The index keeps, for each shard, the last position of any row that a holder combines with another shard's. If at most one shard has passed that during the call, each key's answer was true at one instant. Otherwise the client repeats, and after three attempts merges the rows as before.

## The fact cache

| Option | Verdict |
|---|---|
| Cache states by the row's bytes, as before | Any event of the container discarded it: 2 s for each `get` at 100,000 events. |
| Extend an entry from later rows | A row lacks the count of expired events, and may drop a late fact at once. |
| **Copy the key's events to the entry, and reduce them at the next read** | Chosen. A view with an empty cache pays one atomic store for each batch. |
| Create an entry from every row that is nearly full | Only once the shard has an index, and only for linked rows. Hot keys would otherwise fill every view's cache. |

A row that has dropped nothing, of a key that was never removed, is its own history. That removed the read which every inherited holder caused in a split port's other shard.

A link can follow the position of a read whose original is already erased. So an entry keeps no state from before a link.

## Not covered

- An update resolves every past and present descendant of a changed container, at about 10 µs each, and all parties' pages wait for it. Deferring those keys for the parties that cannot be affected needs the old facts, which the index lacks.
- A crate with 33 packings takes about 100 µs to resolve, since the rules list all of its links.
- A container with 100,000 hand-overs, unlike one with that many other events, is still copied and scanned for each `get`.
- The first query, and a scan, list 8,192 rows at a time under a lock of the row store.
- `ReadAt` and an application's `Index` still stop applying, as documented.
- An expired container with contents in memory costs one history read in each view that has an index.
