# Striped fan-out

## Problem

In the tree of [fan-out.md](fan-out.md), each relay verified a whole page before it forwarded it, and each slow machine or link delayed
its subtree. With 96 views on 2-core machines at 40,000 events/s, the slowest view was seconds behind.

## Design decisions

| Question | Choice | Rejected |
|---|---|---|
| Who shapes the trees? | Each replica, for its own two stripes, with its own members and epochs. Replicas agree only on a page's bytes. | One membership committed through Raft: a dead leader would stop all stripes from changing, and each join would cost a commit. |
| What does a dead replica cost? | Its two stripes, which are the spare ones | Survivors that take them over: that needs a detector, and adds load during a failover. |
| What ties fragments together? | A descriptor with every fragment's hash, so other encodings never combine, and a relay can check what it forwards | |
| Where is the head? | In each fragment, outside the coded bytes. Replicas hold different signature sets, so a head counts once two stripes carry it. | The first head to arrive: one relay could then force a repair at each of its descendants. |
| Which batches are coded together? | Those in one interval of log time, which all replicas compute alike | |

The first version is 4f172d0, and groups came with 5ef19af.

## Options on separate machines

All runs: 3 nodes of 8 cores, 6 writer machines of 4, 96 view machines of 2, 40,000 events/s from 3,200 connections. Each row is one run of
20 to 30 s, in ms, with no violation. Rows of one table share their machines, but the hypervisors' share drifted between runs, so differences under a third mean little.
The floor is a program that only moves and hashes the same bytes in 4 of 6 stripes. In this first table its slowest machine had a p50 of 38 and a p99 of 170.

| Variant | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Views' cores |
|---|---|---|---|---|
| The tree of 85b67b1, with shared clients | 95, 741 | 4,240, 5,742 | | 72.5 |
| 4 of 6, every batch a page, repair after 100 ms, 128 MiB of retained pages | 53, 194 | 17,145, 19,106 | | |
| 2 of 3, the same | 61, 113 | 207, 476 | 202 | 65.5 |
| 4 of 6, 10 ms groups, 8 children, 2 roots | 51, 134 | 427, 891 | 379 | 75.9 |
| Spare stripes paused until needed (b1ebc4c), 20 ms groups | 50, 146 | 135, 333 | 200 | 62 |
| The same with 6 children | 42, 146 | 123, 315 | 189 | 51.8 |
| The same with 1 root | 34, 111 | 106, 223 | 158 | 50.7 |
| The same as 2 of 3 | 30, 77 | 120, 295 | 154 | 50.5 |
| 4 of 6, 1 root, spares always sent (edc30ed) | 35, 83 | 110, 233 | 131 | 53.3 |
| The same with 10 ms groups and 8 children, while views saved their state continuously | 27, 83 | 460, 1,390 | 305 | |
| The same with 5 ms groups | 27, 83 | 191, 455 | 163 | |
| 10 ms groups, and proposals every 5 ms instead of 2.5 | 27, 61 | 95, 235 | 108 | |
| The same at 2.5 ms without attesters | 28, 119 | 120, 268 | 172 | |

Three more runs are void, because 9 views had another start time; the report now refuses that.

- **The collapse** in the second row was repairs: a starved view asked for whole pages, which starved it and its source further. A repair now waits for 12 checks of 25 ms without progress.
- **Paused spares** send a third fewer bytes, and I expected them to win. Each pause and resumption cost a round trip exactly when a parent was slow, so they tied, and the simpler design stayed.
- **Roots.** A second root for each stripe doubles the replica's egress, on the link that carries the commits.
- **6 children** leave no machine that relays nothing, so a failed relay had no replacement in the simulation.

## Relays by load

On a second set of machines, the floor's slowest machine had a p50 of 20 to 24 ms and a p99 of 52 to 219. A member counted as overloaded only once it had a
standing queue. Now it reports the time that it spends verifying, and one above 1.4 times the median becomes a leaf (3c7c2b0). Single runs of 20 to 30 s:

| Variant | Ack p50, p99 | Visible p50, p99 | Delivery p99 | Median view's p50 | Views' cores |
|---|---|---|---|---|---|
| No member counts as overloaded, 8 children, 10 ms groups | 18, 53 | 1,565, 2,661 | 100 | 36 | 58.9 |
| By load, 12 children | 22, 66 | 72, 228 | 94 | 39 | 56.8 |
| The same, with 9% cheaper views | 16, 50 | 50, 127 | 67 | 32 | 52.6 |
| The same with CUBIC on every connection | 23, 57 | 59, 163 | 79 | 40 | 50.7 |
| The same with every batch a page | 35, 100 | 66, 148 | 118 | 47 | 50.7 |
| The same with 4 Go processors on 2 cores | 20, 59 | 53, 254 | 80 | 36 | 49.6 |
| 8 children | 19, 51 | 51, 178 | 79 | 36 | 48.4 |
| 5 ms groups (5445846), and no synchronized registry polls | 19, 49 and 16, 41 | 60, 165 and 44, 179 | 66 and 53 | 31 and 28 | 53.4 and 53.9 |
| 6 of 6, without spare fragments | 32, 76 | 63, 302 | 116 | 46 | 48.6 |

In the first row, one slow relay stayed 2 s behind. With the choice by load, the slowest view is usually a leaf on a machine that loses 0.2 to 0.7 of its 2 cores.
Nothing in the trees can help it. Without groups, the median view trailed the receipt by 12.5 ms instead of 16, at no cost in CPU, since proposals were already 6 ms apart.
Groups remain for machines whose proposals are faster. 12 children need a budget of 96 MiB/s and showed no gain, so the default stayed.

Three alternating rounds of 15 s tried two ways to spare the nodes wakeups and packets. Neither was kept.

| Variant | Ack p99 | Visible p99 | Delivery p99 |
|---|---|---|---|
| Default | 45, 38, 41 | 113, 82, 196 | 59, 51, 58 |
| The append poller sleeps 0.3 ms between busy rounds | 55, 50, 43 | 98, 93, 131 | 69, 64, 58 |
| Writers delay their TCP acknowledgements: about 8% fewer packets arrive at a node | 49, 45, 72 | 92, 95, 176 | 62, 59, 71 |

Two of my own changes failed in the simulation:

- **Keeping every relay until it failed** let the first members to join carry several stripes for seconds. A machine's own stripe now takes it at once, unless it was ever overloaded.
- **A relay that changed its parent after a stall** asked for a second of fragments, and its subtree forwarded them all. One test failed in 9 of 64 runs. I first blamed equal ranks, and then
  duplicate requests; a trace of the requested positions showed the cause. It now asks for the last two pages, and 56 of 56 runs passed.

## The first alternating series

At 2576bd4, with runs of 60 s. The leader's machine lost 1.5, 0.1 and 0.5 cores.

| Run | Ack p50, p99 | Visible p50, p99 | Delivery p99 |
|---|---|---|---|
| 1 | 39, 98 | 69, 143 | 109 |
| 2 | 23, 50 | 57, 238 | 68 |
| 3 | 28, 55 | 58, 104 | 73 |
| One run before the series, without the check of receipts | 21, 49 | 53, 133 | 63 |

A second series at 4375198 gave visible p99s of 225, 391 and 174 ms, ack p99s of 130, 48 and 46, and delivery p99s of 161, 58 and 62. The floor had become far worse by then, so it
does not compare the commits. A first attempt with 200 views started late and is void, and two of those machines had broken links.

## A third set of machines

At bfbee32, after the [shorter collections](garbage-collection.md). The worst node lost 0.5 to 1.2 cores, and one writers' machine 0.5 to 1.0. Each row is a run of 60 s. Only the first compared its receipts with the log.
One more was void, because a node did not start.

| Run | Ack p50, p99 | Visible p50, p99 | Delivery p99 |
|---|---|---|---|
| 1 | 29, 77 | 73, 387 | 102 |
| 2 | 35, 89 | 73, 292 | 102 |
| 3 | 26, 93 | 61, 610 | 97 |
| The floor, for 45 s | | 20, 62 | 19 |
| With `GOGC=400` in the views, and a stall detector | 26, 101 | 63, 554 | 113 |
| With a stall detector, and samples of each machine's counters | 23, 104 | 72, 718 | 120 |

So the views' collections were a wrong guess. The slowest views lost almost no time to the hypervisor on average, and had stalls of 0.4 to 1.5 s, mostly from second 29 on. In three of the four that I
examined, the machine's incoming TCP segments rose from about 1,200 in 200 ms to over 4,000, its cores were saturated, and all was normal about 1.5 s later.

I infer that several trees took the same member at once. A penalty ends after 30 s, and the member then outranks every overloaded relay in all six trees, until its next report shows the first of them.
It is then overloaded again, which would explain why the same machines recurred. A member that was overloaded can now displace a relay only in the tree whose turn it is, by the replicas' clocks.
The simulation shows the mechanism, with 18 of 40 views slow and one leaf that recovers. In three runs each, that view fed 32 or 33 children for about half a second without turns, and at most 8 with them.
**The change is not measured on separate machines.** Turns for every unused member failed in the simulation: two of five slow relays were not replaced within 6 s.

## Saturated relays among busy ones

In the simulation, with every view verifying for 80% of its time, three views that could not keep up at all went on relaying. Four causes were removed:

| Cause | Change |
|---|---|
| No load exceeds 1, so none exceeded 1.4 times a median above 0.71 | The threshold is at most halfway from the median to 1 |
| A batch counted only when it ended, so a long one was reported as idle time | A report includes the current batch |
| A sample spanned two checks, between which two to four reports arrive | It spans the reports' arrivals |
| When the rate rose, the members that reported first led the median and counted as overloaded. They could then replace a relay only in their turn, every 9 s | The threshold also follows the median of the latest samples |

This was not measured on separate machines.
