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

MEASUREMENTS
