# Checkpoint states in packs

**Problem.** Each checkpoint wrote the whole verifier state, 1.6 MB with 23,000 grants, and nothing deleted it.
With 11 replicas and a checkpoint every 10 minutes, that extrapolates to 100 GB in 39 days, whatever the traffic.

| Option | Bytes for a further checkpoint | Verdict |
|---|---|---|
| Keep only the newest states | 0 | An old checkpoint is no longer a start. Not built. |
| Store the grant table once for each hash, or in content-defined chunks | Near the whole state | Each grant's sequence numbers are inside the table, so a few hundred active writers change most chunks. Not built. |
| A chain of deltas | As the next row | A read applies thousands of them. Not built. |
| **A delta from the first state of a pack** | Under 700 with no active writer, 1,000 with 50, and 33,000 with 5,000 | Chosen. The figures are bounds in `TestDeltaSizeFollowsTheActiveWriters`, for synthetic states of 23,000 grants. |

The first guess was that sharing alone reaches 1 kB. It does only for few writers, since each costs 5 bytes or more.
So a pack moves to the object store once a later one starts at an evicted position. No local trace of it stays:
a reader lists the store, and checks the state against the hash in its checkpoint entry.

The delta format is 80 lines of our own. It predicts the next offset in the base, which suits counters inside otherwise equal rows. zstd with the base as a dictionary was not measured.

**Costs.** Compaction rewrites the open pack, at most the base and 16 MiB, for every four states or more. A damaged pack loses all its states,
which the scrub recomputes by replay. The newest two states keep their own files, so a start reads no pack.

A checkpoint also pinned the 257 chain hashes of its tile, a file of 8 kB. A start from an evicted checkpoint needs the store anyway, so
old checkpoints and attestations now keep only their records, in the index.
