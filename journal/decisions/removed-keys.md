# A view knows which keys it has removed

**Problem.** A view forgot its expired rows, so on a shard over a day old any key might have had one. Each `get` made two majority searches, and a first `holdings` one for every row. An independent model-run test found 570 to 820 gets a second at 3 to 5 ms of node CPU each, and appends that waited 5 s behind 500 gets a second. [The measurements](../measurements/removed-keys.md) have the figures before and after.

**Decision.** The log stays the only store of old events. Each view keeps 48 bits of the hash of each removed key, and reads a history only after a hit.

## What is inserted

| Rule | Verdict |
|---|---|
| A key, when its row is removed | Not deterministic. A replay of a compacted log lacks the payload that pinned a row, and removes it earlier. In an abstract model the sets differed in 435 of 20,000 logs. |
| **A key whose deadline passes at a checkpoint, pinned or not, and each key that a tombstone names whole** | Chosen. Both depend only on fields that survive erasure. Omitting pinned rows fails all six seeds of `TestRemovedKeysAreEqualHoweverAViewStarted`. |
| Erased keys under their own hash | Built first. The children of an erased container then read its history once for each 256 of them: 5 searches in place of 1 in two existing tests. Erased events add nothing to a complete state, so an erasure now inserts the hash with its first byte inverted. `RemovedKeys.MayContain` probes both, and `CompleteRows` only the plain one. A key that expires and is then erased counts twice. |

The set is an option of the `Definition`. Otherwise every view with `Expiry` would grow without a bound, for a call that it may never make.

The hashes of expiring rows are read at the checkpoint, before the commit, which lengthens its pause. Reading them in the background sweep would avoid that, but a kill between the commit and the sweep would lose the set.

## Runs

| Question | Options | Choice |
|---|---|---|
| When to seal | Each hour of log time; at a count | At 16,384 keys, after the batch that reaches it. A quiet shard then has no file but its journal, the tail that each snapshot uploads again is at most 100 kB, and a run's level gives its size. Four runs of a level merge, up to 2^30 keys. |
| Coding | Whole bytes after a bucket's bits: 5.2 bytes at 10^6 keys and 3.2 at 10^9, by arithmetic; Rice codes | Rice codes in buckets of 64 to 128: 4.05 and 2.80 bytes. |
| Finding damage | Hash each file at a start; a checksum in each bucket | Each probe verifies its bucket, for about a third of its time. A scan of 34 GB would have left every restart without its set for half a minute, and would miss later damage. A fault of the mapping counts as damage too. |
| Merges beside seals | Separate goroutines; one | One, in the log's order, so every state that an attester can capture is the canonical one. Probes scan the batches that wait. |

## Which files belong to the rows

Rows come from shared memory, a saved state or a snapshot, and a recovery can replace the end of the chain. So the rows store a mark: 7 bytes of the chain hash of their last batch. The journal is written first, and is used only up to the record with that mark. Files that are ahead are cut there, and anything else leaves the set incomplete.

An alternative kept a set that was ahead of the rows, until the replay confirmed its mark. It needed a third state, and could not attest the checkpoints in between.

## The attested part

The part `NAME/removed` has the descriptor, and each run in chunks of 1 MiB. Replicas treat it like any snapshot, so no node changed. A loader fetches only the runs whose digests its directory lacks, and checks the attesters as for the states, since no row can verify the set.

| Option | Verdict |
|---|---|
| List the runs in the states' manifest | Attesters of two releases would disagree on one `Version`, and a merge would delay the states. |
| Always attest the part before the states | A run of 3 GB takes minutes to upload, and starting views wait for states. |
| **Publish it beside the states, which wait for it for at most 1 s** | Chosen. After a large merge, a view that starts from a snapshot searches as before until that upload ends. |

An attester without the set cannot take a part that only the other one has attested, so the pair would never publish again. It therefore starts from the last snapshot that has a part, or replays a short shard. It does not replay a long one by itself, since no states would get two attestations meanwhile.

## What went, and what stayed

- The survey, the join's absent keys, the grouping of searches by bound and `--index-holdings` only saved searches.
- The history index stays. It holds the facts of expired rows that `holdings` needs, which the set cannot give.
- Without its set, a view still searches first for events before a key's row, if a call has at most 8 rows. I had planned to read whole histories there, but an existing test showed that this makes a `get` of a live key depend on the object store.
- A search ends as soon as the set arrives, so a view that starts without a majority does not wait for a timeout.

## Not covered

- A `get` of a split port with a minimum position still fetches heads from the replicas, on a shard of any age.
- `holdings` of shards that no one view holds still searches. Its client would have to send hashes to the other views.
- A set that came from a part is kept if that part's attesters are revoked later, unless the rows are refused too.
- After a write error, runs are built on the heap, whatever their size.
