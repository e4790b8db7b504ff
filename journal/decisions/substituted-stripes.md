# The stripes of a replica that is down

## Problem

A dead replica took both spare stripes with it, so each stall of a relay reached its subtree. [The first design](striped-fan-out.md) rejected substitutes, because they need a detector and add load during a failover.

The simulation of `internal/fanout` had 56 views at 24 MB/s. These are the p99 delays of the slowest healthy view over 2 s, in ms, for three seeds:

| Further fault | All replicas up | One down | One down, with substitutes |
|---|---|---|---|
| None | 8, 8, 8 | 9, 9, 9 | 9, 8, 8 |
| Every 100 ms, one of three relays stalls for 20 to 50 ms | 8, 8, 8 | 61, 63, 60 | 8, 9, 9 |
| A relay pauses for 3 s | 8, 8, 9 | 390, 387, 387 | 8, 9, 9 |
| A relay is killed | 8, 8, 8 | 9, 9, 9 | Not run |

## Decision

| Question | Choice | Rejected |
|---|---|---|
| Who detects the outage? | The members, in their reports | The nodes' monitor of peers. It would end substitution while the returning replica still catches up and sends nothing, and miss one that only the readers cannot reach. |
| What counts as down? | Most members miss both of its stripes | One stripe: a lost root relay would then start a second tree while all trees are short of relays |
| How does a member learn of the tree? | It always has a spare one, without edges while unused | A varying number of trees, which a member treats as a malformed frame |

Fragments are unchanged, since every replica already computes all six. A member of 8709d7a4 cannot hold the spare tree, so it is used from feature level 5.

## Costs

Each survivor sends three quarters of a copy instead of a half: 6 MB/s more on the busiest shard, from about half a second after the failure. When the replica returns, two stripes go
twice until the next reports; the views' peak egress over 500 ms was 1.02 and 1.04 times normal, against 1.02 before. With five replicas and two neighbours down, not every stripe has a substitute.
None of this has run on separate machines.
