# A slow replica, a failover and a return on one machine

The code is that of [leaving out the slowest replica](../decisions/leave-out-the-slowest.md), at 5e17ca16 with the Writer's tolerance of jitter. Each build used its own client.
The gain of each part by itself was measured only for the catch-up.

## At 40,000 events/s

`NODE_PROCS=4 replica_fault.py chainlog FAULT 40000 3200 0-11 12-31` on a quiet machine of 32 cores, without AVX-512 or views. Three runs of each build alternated. No append failed.
Figures are the median (worst) in ms. Before the fault, a second's ack p50 was 6 to 10 ms, and its p99 mostly 20 to 35.

| | 8709d7a4 | New |
|---|---|---|
| The leader is stopped half of the time: ack p50; p99, in the fault's third second | 60 (126); 243 (590) | 13 (13); 81 (85) |
| In its fourth | 66 (67); 383 (460) | 8 (9); 16 (18) |
| In its fifth | 53 (77); 267 (513) | 7 (7); 35 (36) |
| The leader is killed: longest receipt gap | 130 (136) | 112 (135) |
| Ack p99 in the second of its return, 4 s later | 51 (67) | 93 (104) |
| In the worst of the next five seconds | 55 (64) | 41 (45) |

**The target of twice the normal p99 from 2 s on is missed twice.** A slow leader's shard is normal only after 3 s: the verdict takes about 1.1 s, and 1,070 writers then move at 1,000 a second.
The second of a return is worse than in the release, for a reason that was not found. A slow follower, equal noise and the maximum rate were not measured at this load.

## On four shared cores

Other work ran on the machine. At 3,000 events/s from 900 writers, three runs each:

- A paused leader gave gaps of 261 (315) ms at 8709d7a4, and 315 (475) with the new code.
- A killed one gave 102 (125) and 133 (387). The runs with 102 and 387 were overloaded by the other work, the latter before the kill.
- The handover from a slow leader cost one or two seconds with an ack p50 of 45 to 358 ms, against the release's lasting 12 to 105. The load generator had one core for 300 handshakes.
- In one run each, a slow follower kept the release's p99 at about 50 ms. The new code's was 9, 56 and 8 ms from the fourth second on.

## The catch-up by itself

A follower returned after 6 s, at 1,000 events/s of 16,000 bytes, with all traffic through one link of 800 Mbit/s. Without pacing the ack p50 rose from 1 ms to 29 for two seconds, and with it to 8–10
for two and to 21 in the last. A second, noisier pair had 78 and 77. Without a limited link, no difference showed. Pacing the last 4 MiB too delays a probe, which two tests forbid.

## Overload is not fixed

[A later change](../decisions/overload.md) addresses this.

With one node killed and another stopped half of the time, at 14,000 events/s on two cores, a second's ack p99 was still 6.6 s five seconds after the return at 8709d7a4, and 3.1 s with the new code (one run each).
With 20,000 events/s offered to three nodes on one core, which carry about 10,000, the new code committed 1,800 to 11,400 in a second. The metrics showed two causes:

- A live writer that falls behind becomes a backlog, and gets only the window, which jitter had shrunk to 11–400 KiB beside 1 to 6 MiB of waiting entries.
- The least credit is about 20 entries. With 200 writers on a replica that is over a second of queue, so up to 3,500 entries a second were refused. A Writer that gets only refusals for 200 ms reconnects.

| Tried, and not kept | Result, in one run on a loaded machine |
|---|---|
| Each backlogged source beyond eight may have 4 KiB in flight | A model with 300 sources and 80 ms of jitter had a utilization of 0.93, at a delay of 200 ms. Real processes committed 4,300 to 11,300 a second, and the p99 above was 2.0 s. |
| That, and no reconnect after `overloaded` | 2,700 to 14,400 a second. One replica lost all of its writers, and there were further elections. A full disk has the same code, so it needs another sign. |

## Elections with a sync of 2 s

With 40 seeds in place of three, 5 of the 120 runs of `TestElectionTakesFewSyncsOfASlowVoter` exceed its limit. The same five do at 8709d7a4.
