# Garbage collections and the tail of receipts

## Problem

At 40,000 events/s on separate machines, the p99 of receipts was 49 to 66 ms, although most seconds had 30 to 40. A node allocates
260 to 300 MB/s over a live heap of 200 MB. With a ballast of 128 MiB it collected every 1.2 s, and marked for 45 to 99 ms on all idle cores,
which its network tunnel needs. Each process of 533 benchmark writers marked for 75 to 180 ms every 8 s.

I first blamed BBR's probe for the spikes that came every 10 s. CUBIC changed nothing. They were the clients' synchronized polls of the registry, with
their handshakes ([failover-under-load.md](failover-under-load.md)).

## Options

Single runs of 30 s, after that fix. Steal is the cores that the worst node lost to its hypervisor.

| Setting | Ack p50, p99, in ms | Steal |
|---|---|---|
| Ballast of 128 MiB | 18.5, 48.9 and 16.4, 41.1 | 0.8 and 0.6 |
| `GOGC=300` on nodes, and 3,000 on writers | 18.7, 40.7 and 27.3, 77.1 | 0.4, and 0.8 on two nodes |

The hypervisor moves the result more than the collector does, so these runs show no gain by themselves. In the first pair, the sampled events
above 48 ms fell from 62 to 18.

| Not chosen | Reason |
|---|---|
| A ballast of 1 GiB | Every node would reach that size in time, even at a low rate. It also counts towards `GOMEMLIMIT`. |
| A constant `GOGC` | It multiplies a large heap. |

After each collection, a process now sets `GOGC` so that its headroom lasts 5 s at the present allocation rate, within 128 MiB for each core and 1 GiB. The headroom grows
by at most a quarter each time: without that, a flood of stalled requests took 851 MiB. It replaces the ballast of every command.

## The stalls of 50 to 200 ms

Earlier I inferred that the kernel queued the collector's threads on a few cores. That was wrong. On an idle machine, each process logged every
step that took over 12 ms, and a flight recorder saved an execution trace after the first long one.

| Stall | Cause | Change |
|---|---|---|
| 63 to 115 ms in four of five traces, about 10 s after a node's start | The disk reserve's 16 MiB came from one `crypto/rand.Read`. Its vDSO call cannot be preempted, so a collection could not end, and every allocating goroutine waited in its assist. | ChaCha8 in Go |
| 71 ms in the fifth | The applier moved all recent postings to a slice of three times their size, on memory that the host had not backed yet. | Chunks of 2,048 postings |
| Not traced | The benchmark's own list of visibility times grew the same way inside each view, to 25 MB after a million samples. Commit 85b67b1 has that list too. | One element for each batch |

With all three, one run of 40 s with 0.1 core stolen had no step above 20 ms. Two others, with 0.5 and 2.3 cores stolen, had steps of up to 33 ms.
The 5 s of a drop from the log, which I had suspected, only coincided with the reserve's creation.

## The length of a collection

On 3 nodes of 8 cores, with 3,200 writers at 40,000 events/s and 16 views, most seconds had an ack p99 of 30 to 45 ms. Nearly every second above 100
contained a collection of the leader. I first suspected the first touch of a growing heap, but a second run on the same machines had the same spikes.

A node held 4,500 goroutines and 390,000 objects. Three quarters of the goroutines and two thirds of the objects belonged to the clients' long polls of the registry,
each an HTTP/2 connection. A Client that only appends now closes that connection, and checks another node every 30 s, after a failed connection, and
after a receipt that cites a longer registry. That leaves 1,240 goroutines and 137,000 objects.

The first version missed a case: former replicas accept a connection and then close it, which requested no check. After a move of all three replicas,
3 of 4 idle Writers reached their 10 s timeout. A Writer now also checks after each round of failures on all replicas, and 4 of 4 had a receipt in 2.2 s.

| Single runs of 60 s | Marking, ms | Ack p50, p99 | Delivery p99 | The leader's stolen cores |
|---|---|---|---|---|
| Long polls, on fresh machines | Not logged | 25, 115 | 159 | 0.4 |
| The same again | 101 to 230 on the leader, 32 to 137 on followers | 21, 141 | 170 | 0.1 |
| Checks (016f644), on other fresh machines | 6 to 27 | 14, 34 | 61 | 0.1 |
| The same with twice the headroom, not kept | | 29, 89 | 111 | 1.1, so the run shows nothing |

| Not chosen | Reason |
|---|---|
| No check at all | A faulty replica could hide a new replica set for ever. |
| Waiting for the registry that a receipt cites | Each new registry entry would delay the receipts of all writers by their handshakes. A head that verifies under the older copy needs no wait, since a forger would cite that copy anyway. |
| A push on the append stream | It comes from the node that the check must not rely on. |

In the third run, visible p99 was 251 ms because of the two attesters' first snapshot; the median view's was 51.
