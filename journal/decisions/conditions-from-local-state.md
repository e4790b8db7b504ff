# Conditions from local state

## Problem

A split port decided 245 conditions a second, against 6,800 to 13,300 in an unsplit one. Each cost the Writer a further request, and the node
three majority searches over HTTP: 13 to 15 ms of CPU. So the [production workload collapsed](../measurements/baseline-on-one-machine.md) at 40,000 events/s.
A key whose index is in the object store was refused with a retry hint of 50 ms, which also failed the Writer's later entries: 18 a second.

## The rule

The replica that takes a conditional entry looks up its key before the entry is queued, and holds that writer's later entries meanwhile (`commit.lookupStage`).
For a port it first finds the key's last position in the country's shard, in a state that a majority has confirmed after the entry arrived, and subtracts that from the sum.
The proposal is unchanged, so no verdict is new.

| Source of the country's position | Result |
|---|---|
| A copy of all keys in each port | Rejected on paper. Its memory would grow with the country's history. |
| A faster `ResolveCondition` alone | Kept for outboxes, TypeScript and level 4. A Writer would still wait a round trip for each condition. |
| **The node's own replica**, after `ReadIndex` | Chosen. One confirmation serves a batch. |
| **One request for the batch to each replica** | Chosen for a node without that replica. A majority must agree on a key, as before. |
| The signed position lists | Kept only for keys on which replicas differ, and for nodes of 8709d7a4. |

An earlier node would ignore `is_sum` and take the sum for a position, so Writers send it only from feature level 5.

The wait precedes admission. After the checks, held entries would have occupied the window, and so delayed other writers.
The price is a second signature check for an entry that needs the object store, so that no forged entry causes a request.

**What is worse.** While the country's shard has no majority, a port's condition now delays the later entries of its Writer, and can end as `unknown`. Before, it blocked only its caller.

## Confirmations on a slow network

On separate machines with a round trip of 10 ms, a condition took about 70 ms more than a plain append. By my count a batch waited for its predecessor, then for another
port's `ReadIndex`, and then for its own: three confirmations of two round trips each. Both queues now overlap after 2 ms, and a batch of 16 waits for no further round.

## Lookups

- A miss scanned up to 262,144 postings in memory. Each full chunk now has a Bloom filter.
- At 5,000 conditions a second on new keys, 31% of a node's profile was the search of the runs, mostly Pebble reading one page of each local run.
  Shards with conditions now keep a filter of each local run in memory, within 64 MiB a node.
- A hit decoded its whole block of 2,048 postings into a new slice: 12% of the profile. It now decodes up to the key.
- No separate table keeps the last positions of active keys. A key with an event within `local_history_bytes` is local anyway.

These three were not timed apart.

## Reads of a split port

A read with a minimum position took three to six confirmed heads, to learn which shard's receipt that is. At 400 reads a second, HTTP was 13% of the nodes' profile.
A view now gives the port 250 ms to reach the position. It then needs only the country's head, and concurrent reads share its confirmation (`viewservice.portReader`).
The `get` command and `custody.GetShipment` still fetch all of those heads, and `get` still searches the replicas for `if_last_position`.

## Measurements

On a quiet machine with 32 vCPUs. Median and range of three runs.

| `BenchmarkAppend`, `-benchtime 400000x`, thousands/s | 8709d7a4 | 77721b62 | The same, in a split port |
|---|---|---|---|
| Recent keys | 133 (104 to 143) | 175 (175 to 179) | 165 (161 to 174) |
| New keys | 129 (126 to 132) | 176 (170 to 184) | 164 (155 to 169) |

| 400 callers and three nodes of one core, at 77721b62; thousands/s | Without a condition | With one |
|---|---|---|
| Unsplit port | 24.7 (18.1 to 28.0) | 20.5 (13.8 to 20.6) |
| Split port | 32.6 (24.9 to 33.5) | 14.6 (13.7 to 15.1) |

Those callers wait for each receipt, so the confirmation's latency sets their rate. In one run on evicted keys, one Writer got 2,334 conditions a second.
But 5,000 a second from 100 Writers still overloaded those nodes, with a p50 of 4.4 s. That preceded the filters of local runs.

With those filters and the overlapping confirmations, the same cases ran only on four cores of a loaded machine, which the load generator shared:

| Case, at bf759933 | Result |
|---|---|
| Conditions in a split port, three runs | 18,300 to 20,200 a second: 0.54 to 0.80 of that port's rate without a condition, and 1.0 to 1.25 of an unsplit port's with one |
| Evicted keys, one run | One Writer gets 4,591 a second. 5,000 a second have a p50 of 76 ms. |

`bench --rate 40000 --writers 3200 --keys 360000 --views 8 --view-machines 4 --warmup 2s --duration 10s`, with profiles and without AVX-512. No run had an error or a violation.

| Workload | Nodes' cores | Ack p99, ms | Visible p99 | Read p99 |
|---|---|---|---|---|
| Default, at the parent of 30e9868e | 6.0 (5.8 to 6.8) | 15 (15 to 32) | 25 (23 to 71) | 23 (21 to 55) |
| Production, at 30e9868e, before the change of reads | 8.9 (8.8 to 9.1) | 32 (18 to 40) | 56 (30 to 81) | 90 (56 to 140) |

The change of reads, and the overlap on a slow network, have not been timed.

## A wrong guess

I expected this to end two failures of tests on overloaded cores. With the seed 50731 and both campaigns on three such cores, a writer still saved nothing for two minutes.
Its shard is unsplit and has no object store. `status` showed one grant admitted at 24 events a second, and the conditional writers offer 150, so the window of admission is the likely cause.
The migration's test passed once beside them, in 200 s. Its writers and nodes are those of 8709d7a4, which this change cannot help.
