# Relays that readers cannot reach

## Problem

An independent model-run test of 8709d7a4 ran 56 views in network namespaces, at 200 events/s:

| Fault | Result |
|---|---|
| A third of the machines lose their network, with a budget of 8 MiB/s | Other views lagged 11 to 16 s |
| A firewall drops connections to every view's port | Lags of 10 s at p90 and 25 s at most, for good; nothing reported it |
| Every view listens on loopback | The replicas sent 62 copies of each event instead of 5; nothing reported it |

Replicas offered every relay that offered itself. A reader dialed those one at a time, and each timeout doubled the next. The download of a snapshot had
the same fault: 10 s for each of three ancestors.

## Who measures

| Option | Verdict |
|---|---|
| The replica dials each relay | The least code, and it covers old views. Rejected: a firewall that lets applications call the nodes, and not the reverse, is common and works today. It would lose its stripes on an upgrade. Nodes would also dial addresses that readers choose. |
| A relay dials itself | Finds a loopback listener, but no firewall |
| Only readers' failures count | Each bad relay stalls a subtree once before it is known |
| **The replica asks two members on other machines to dial** | Chosen. It measures the path that is used. |

A reader's own failure only starts a new round of probes, since the fault may be that reader's. A relay that nobody has probed ranks last, but is not excluded: otherwise
the replicas would feed every view in the first milliseconds after a deploy. A view of 8709d7a4 answers no probe, and counts as reached until a round fails.

## A lost machine

A probe says nothing about a machine that vanishes later. The stall detector needed 0.75 to 1.5 s, and found only the top of each lost subtree, so it chose lost substitutes.
Members already report every 250 ms. One that owes a report for 375 ms is now silent, which finds all lost members in one step. Silence carries no penalty of 30 s, because a paused replica finds every member silent.

The simulation of `internal/fanout` lost a third of the views at 24 MB/s. The table counts the runs in which every later page, from 1 s on, took at most twice the normal 8 to 10 ms. Each row adds to the one above.

| Change | Views | Runs | What the others showed |
|---|---|---|---|
| 8709d7a4 | 56 and 120 | 0 of 8 | Waits of 1.6 to 2.6 s, which took about 3 s to drain |
| Probes, silence, four relays dialed at once | 56 and 120 | 7 of 16 | Relays with four to six stripes, some for good, with a growing lag |
| Rank a relay by the number of its other stripes | 56 and 120 | 8 of 16 | The excess stripes move, but only after seconds |
| **Silent members use no capacity** | 56 and 120 | 16 of 16 | |
| The same, with more seeds, and the next row's rule only for a shortage | 56 | 39 of 40 | All trees took the same unused member |
| After a failure, only half of the trees may take a given member | 56 | 39 of 40 | A repair at 300 ms was redirected to lost relays only, it seems: its delay was that of a dial's timeout |
| Redirects avoid relays whose report is late | 56 and 120 | 50 of 50 | The longest wait was 755 ms |

The third change mattered most. The surviving relays have lost a third of their children too, so the trees need almost no substitutes.
The last two rows each remove one rare case; 40 runs cannot show their gains more exactly.

## Redirects within the budget

A replica with many subscribers counted each stream as 4 MiB/s, to be ready for a burst. So it redirected the 17th at any rate, to relays that the reader might not reach.

| Option | Result |
|---|---|
| Count the measured rate | 120 views that connect as the load starts saturated the replicas before the first measurement, at 500 ms, and lagged 4 s |
| Keep the reserve for readers that have had neither stripes nor a failed relay | No saturation, but firewalled views waited 820 ms at a load that the replicas could carry |
| **Count the rate since the last measurement, and admit a stream again when that doubles** | Neither fault. Firewalled views wait at most 20 ms. |

Returning to a replica after one failed redirect, with redirects refused, also ends the stall. It was not built: at the busiest shard's rate it moves any number of views onto the replicas.

## Trees without a relay

With every relay unreachable, the replicas first fed all six stripes to each view: 97 copies, against the 62 of whole pages. Such a tree now has no edges. Its members stay, to probe.
With a few reachable relays, the replicas still send stripes to the members beyond their capacity.

## Snapshot chunks

The replica's tree is unchanged. A view pings all its relays once a request is 500 ms old, and drops those that send nothing for 1.5 s. A stripe without a relay takes another stripe's before the replica.
A shorter timeout for the request would not do, since a healthy relay waits for those above it. Without the change, three unreachable ancestors cost 30 s, by the code; with it, the test takes 2 s.

## Real processes

The same 56 views, one run each, on four cores. Lags are sampled from the views' metrics, against receipts.

| Fault | 8709d7a4 | Now |
|---|---|---|
| A third lost: the worst lag | 10.6 s | 0.35 s in the first second, then 0.04 |
| Firewall: p90, maximum | 9.9, 24.7 s | 0.01, 0.05 s |
| Loopback: copies, and reports | 62, none | 60, and `status` has `relays_unreachable` |

| Nodes | Views | Worst lag while the nodes are upgraded in turn | Copies | A third lost: the first second, later |
|---|---|---|---|---|
| Old | New | | 5.8 | 0.81, 0.13 s |
| New | Old | 0.05 s | 4.9 | 0.26, 0.04 s |
| New | Half of each | 0.08 s | 5.8 | 0.28, 0.06 s |

## Costs

- Each view's arrival costs six more handshakes between views. An unreachable one costs that every 6 s.
- A relay that stalls for 125 to 375 ms, depending on its last report, loses its children and regains them. Before, that took 750 ms or more, and lasted 30 s.
- Waking the broadcaster for each probe's result raised the CPU time of the simulation of 1,000 views from 65 to 99 s. An idle feed now applies results twice a second.
- With 36 views at 1,000 events/s on four busy cores, a third of them slow, the others' visible p99 was 233, 257 and 283 ms at f4c94d87, and 262, 176 and 271 at 310d83a5. Those runs could show only a large regression.
- None of this has run on separate machines.
