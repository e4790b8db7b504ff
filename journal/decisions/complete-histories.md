# Complete histories

## Problem

A search asked one replica and proved each record that it returned. Nothing proved that it had returned all. With one of
three replicas omitting entries, tests got an empty history, an empty list of checkpoints, a revocation that missed one
of a key's two grants, and `prove` calling a valid entry `rejected_entry`, because the replica hid the last checkpoint
that had its grant.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Read the shard (`audit --key`) | 7.0 s for 2.2 million entries, and the reader sees every key | Kept for auditors who distrust the majority |
| An authenticated map from key to positions, with its root in each head | Not built. About 30 hashes and random writes for each event, in every replica, and in every view that checks the root | Too slow for the append path, and a new head format |
| Each event links to its key's previous one | Not built. A lookup for each event and a new chain hash; the last link still needs a signed statement | No |
| Each replica signs the result of its index lookup | One signature for each replica and search; nothing at append | Chosen |

The signed list rests on the majority, as heads do. A false list is evidence: any proved record that it lacks contradicts it.

## Details

- The list has positions, not (position, index) pairs. An entry's digest commits to each event's key hash, so the record
  gives the indexes, and a replica answers from its index without reading the key's records.
- My first design sent the records with the first signature and then asked for a second. That pins the other replicas
  to the first one's head and page size, and a dissenter costs a round trip. Lists that depend only on the request can be
  asked of all replicas at once, and the records come from any one afterwards. Both take two round trips.
- The list names a tree size that the client chooses, and may be older than the current replica set. So any set that has
  not ended below that size counts, unlike for heads.
- A proof of one entry shows its grant's liveness with a checkpoint. For a history that would download a state, which
  grows with the shard's grants, for each checkpoint interval that has an event, and might write a checkpoint. The same
  majority signs that the listed entries were accepted, so the file has only the signed delegation paths, each record once.
- Rotations are indexed by kind only. The builder reads them only if a signer is not the key that was granted.
- Each event has exactly one allowed `erased_by`. Otherwise a prover could pass off an awkward event as omitted content.
- A view's second reduction after an erasure needed no change: the row's own history hash already detects an omission,
  without trusting any replica.

## Measurements

`chainlog dev` on 32 AMD EPYC vCPUs at a load average of about 30; one event with 100 bytes of payload in each entry, a
key's events spread evenly. Whole commands, median of 7.

| Entries in the shard | Events of the key | `history`, one replica | `history`, majority | `prove --key` | File | `verify` |
|---|---|---|---|---|---|---|
| 20,000 | 0 | 71 ms | 61 ms | 70 ms | 4.8 kB | 33 ms |
| 20,000 | 10 | 69 ms | 66 ms | 85 ms | 20 kB | 35 ms |
| 2 million | 0 | 89 ms | 81 ms | 98 ms | 5.2 kB | 43 ms |
| 2 million | 10 | 84 ms | 88 ms | 116 ms | 24 kB | 48 ms |
| 2 million | 100 | 116 ms | 108 ms | 177 ms | 196 kB | 68 ms |
| 2 million | 1,000 | 279 ms | 316 ms | 407 ms | 1.9 MB | 244 ms |
| 2 million | 10,000 | 1.15 s | 1.28 s | 2.4 s | 19 MB | 2.1 s |
| 2.2 million | 200,000, adjacent | 3.2 s | 3.3 s | Refused in 90 ms | | |

Three quarters of a file are inclusion paths in hex.
