# Verified receipts

## Problem

A receipt was a position and a chain hash on one node's word. A faulty follower that claimed to lead had 20 events reported as
saved, of which at most one was in the log. An outbox printed its stored receipts in a cluster that had been created again.

## Design

A response has one head and one multiproof for all its results. The writer computes each chain hash from its own digest, and the
root from those, so neither is sent, and the head shrinks to a size and 68 bytes for each signer. A replica keeps the chain hashes
of its applied batches until their head has a majority, hashes that suffix of the tree once, and proves every response from it
without a lock. Only a resent entry, or a Connect request that spans several heads, reads storage. A stream omits the leading hashes that its
previous proof had: by calculation 4 of 15 at a million entries and 3,200 writers, and 12 of 23 at 60 billion.

| Option, by reasoning only | Why not |
|---|---|
| The signed note, and an inclusion path for each entry | The note repeats its origin in each line, and 1,000 results would carry 1,000 paths. |
| The node signs each receipt | It is still one node's word, and costs a signature for each entry. |
| The proof file as the receipt file | It needs a later checkpoint and the grant's records, and so the `read` permission. |

An outbox keeps its latest receipt, which commits to all earlier ones, and checks it with the public `GetLeafProof` before and during
each upload. That also works for outboxes written before proofs existed. An entry is withdrawn only on a proof of its absence.

A refusal has no proof. Before a client signs an event again, it sends the old bytes to all replicas and needs the same refusal
from a majority. That also tells a restored shard from a lagging replica.

## Cost

`chainlog bench --views 0 --warmup 2s --duration 3s`, three alternating runs before and after commit 3949da3, with writers that
share a cache of verified heads. Other work kept about 28 of the 32 cores busy, so the latencies at 40,000/s are noise.

| | Before | After |
|---|---|---|
| `--rate 100`: ack p50, ms | 6.1, 5.0, 4.8 | 6.5, 6.1, 6.3 |
| `--rate 40000 --writers 2000`: nodes' cores | 6.1, 7.6, 6.1 | 7.6, 7.8, 6.7 |
| Writers' cores | 3.5, 4.5, 3.8 | 5.6, 5.9, 5.0 |
| Ack p50, ms | 56, 22, 44 | 23, 20, 82 |

The leader's receipt waits one more round trip, for a follower's signature. In a profile of independent writers, checking a
response took 32 µs, of which 19 were the two signatures.

I expected the deliberate defect "apply before the commit" to stay visible to the promise checker. It was not: no second replica
signs that head. The defect now skips the majority too.
