# Failure detection

## Problem

A paused leader closes no socket, and a killed one only after the kernel has freed its memory. The receipt gap is then the silence timeout of
350 ms plus an election of a few milliseconds. A shorter fixed timeout would depose saturated nodes, whose traffic stalls for 50 to 200 ms,
and each election adds to their load.

## Options

| Option | Result |
|---|---|
| A fixed 200 ms | Not built, for that reason. |
| Pings every 20 ms | Not built. Under load any frame counts as a ping, so it would only cost idle nodes more. |
| 200 ms plus twice the recent jitter, at most 350 ms | Chosen. |

The jitter is the longest delay of the peer's traffic or of the node's own ticks. It starts at its maximum, returns there after any outage, and
decays within 15 s. So a new or unsteady peer has the old timeout. The first stall of a steady one can now cause an election from 150 ms on,
because silence is counted in ticks of 50 ms.

## Measurements

`chainlog bench --rate 40000 --writers 2000 --leader-signal SIGNAL`, with the signal after 15 to 16 s, on one otherwise idle machine.
The longest receipt gap, as the median (worst) of three runs:

| Signal | Commit 85b67b10b040 | After |
|---|---|---|
| `STOP`, alternating | 402 ms (436) | 267 ms (268), at commit ae05bce |
| `KILL` | Not run | 128 ms (151), at commit cc88500; 101 ms (118) at its parent |

The later builds also keep writers connected through a failover, so the timeout's own gain was not measured.
