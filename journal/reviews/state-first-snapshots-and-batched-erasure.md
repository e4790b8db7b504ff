# Review of state-first snapshots, batched erasure and supersession

Model-reviewed: 964c619, ec4a894, 3cebcc8, 85bc88f, 6631895, eb8ab7a, 713cc20 and 278a987.

## Found

| Defect | Result |
|---|---|
| `MaxStateSize` applied to a state with or without its payload. A restored view then accepted an event that a replay skips, and their digests differed. The custody view stays below that size. | Fixed: the field always counts as `MaxEntryBytes`. `TestStateSizeLimitDoesNotDependOnMissingPayloads` failed before. |
| `initial_log_age` also backdated any existing shard that had been idle for half of it. Grants expire by log time. | Fixed for replicas that open with data. `TestInitialLogAgeBackdatesOnlyNewShards` has the check that failed before. |
| After 278a987, neither handover test ran `compact` on a former owner while the later epoch's record was readable. One used a truncated record, and the other had lost the check. | Both check it again, and pass. With that they are as strict as before. |

`initial_log_age` remains unsafe outside a temporary cluster, and the manual says so. A replica that starts empty, such as a moved one, backdates an idle
shard while it leads. The age is subtracted after the median of the clocks, so one node's setting suffices. An age recorded in the shard's definition would remove both.
Pings now carry the age, and it needs a majority, which could as well set its clocks back (`TestInitialLogAgeOfOneNodeBackdatesNoShard`). That needs no new signed format.

## Read, with no defect found

- A writer cannot imitate a missing payload: data is prefixed by its length plus one, and the marker is 0.
- Every fill compares the hash in the current row while it holds the table, and skips pending rows. So neither a false chunk nor a concurrent tombstone restores content.
- Rows of a payload part have the key hash and positions of their states, so the same tombstones stub both.
- Preloaded rows reach no index or reader unless the attested manifest lists all their chunks.
- Custody version 6 differs from those of all earlier releases, whose snapshots it ignores.
- A rebuild can uncover a dropped repeat, but an event's identity covers its holder and container. So the repeat adds no index term.
- 6631895 deletes no test. It turns two expected failures into assertions.
- A node is superseded only by an owner record with its own registry's ID and a higher epoch, which only a handover writes. A rehearsal cannot write it.
  A node that lags behind a handover refuses clients until it has that epoch, and reports `history_superseded` meanwhile.

A temporary extension of `TestHoldingsDuringRebuildsMatchModelOrAreRefused` blocked batches too. It added views restored without payloads, pages of one key,
and further erasures, events and checkpoints while rows were pending. In 200 cases, 870 answers were given during rebuilds, and all matched the model.

Two new attesters ran once against three c66c6c6 nodes. They attested both parts, and restored from them with empty caches after a key and an event were erased
and compacted. `get` and `holdings` were right, and no file of the cluster had the erased payloads.

Not run: erasure of payload chunks in relays. Not reviewed: the join of several shards (5d58dec).
