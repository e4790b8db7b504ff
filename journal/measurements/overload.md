# Overload on one machine

The code is that of [the decision on overload](../decisions/overload.md). **All figures are with the allowance for stalls, which `tolerate_stalls` now enables, and the wider rule for shares.** Three runs of each build alternated on a quiet machine of 32 cores, without AVX-512, and each build used its own client.
Nodes had one core each and their data in memory. 2,000 writers, each with its key and connection, appended payloads of 500 bytes in an open loop. Every receipt was compared with the log.
The load generator is that of an independent model-run test, since `bench` has no schedule of rates.

Figures are the median (worst) of the runs, in thousands of receipts a second.

| | 8709d7a4 | New |
|---|---|---|
| **Four shards go from 15 to 120 for 8 s:** the mean of those seconds | 37 (17) | 61 (56) |
| Their first second | 33 (21) | 43 (38) |
| The backlog ends after the overload by | 18 s (22) | 7 s (10) |
| Failed appends | 0 (1,161) | 0 (0) |
| **One node is killed and one is stopped half of the time, while one shard goes from 10 to 60 for 8 s:** the mean | 13 (3) | 24 (23) |
| Its first second | 7 (5) | 5 (4) |
| The backlog ends after the overload by | 12 s (16) | 5 s (7) |
| Failed appends | 725 (21,844) | 0 (0) |

**The target of 90% of the capacity throughout is missed in the first seconds.** The rate reaches about 79,000 after 5 to 6 s, and about 30,000 with the faults after 3 to 4.
In the second case, 670 writers first reconnect, and half of their handshakes run on the slow node. In both, profiles of the first seconds show the building of signature tables and the requests of single entries that the earlier credits allow. Their shares were not isolated.
The first run of each build had two leadership changes among its four shards; the others had none.

## Near the capacity, with snapshots

`bench --rate 50000 --writers 1000 --keys 500000 --views 3 --warmup 2s --duration 28s` on 16 cores, six of them for the nodes, while another load used the other 16. The code also paces background work.

| Run | Ack p50, p99 at 8709d7a4, ms | New | Seconds that the machine's cores waited for their host: old, new |
|---|---|---|---|
| 1 | 43, 2,166 | 44, 124 | 18, 56 |
| 2 | 68, 2,720 | 25, 104 | 105, 1.4 |
| 3 | 16, 76 | 17, 64 | 0.4, 1.1 |

The release stays seconds behind on a noisy host, and the new code did not. Neither build showed a rise after the checkpoint at 2^20 entries beyond the noise, so these runs do not show what the pacing of uploads gains.

## The neighbor's p99 during an upload to slow disks

In the simulation, its ratio to the normal p99 had a median of 2.25 over 42 seeds, and exceeded 3 in two (3.02 and 3.55). The earlier code exceeded 3 in one of 16 (3.58), with a median of 2.49.
The live writers' ratio was 3.4 in one of the 42. So the test's limit for the neighbor stays at 4. Ignoring stalls up to 20 ms, in place of 10, did not help: five of 24 seeds exceeded 3.

## A killed leader's return

With nodes of two cores at 30,000 events/s, the worse of the two seconds around the return had an ack p99 of 68 to 74 ms, against 70 to 378 at 8709d7a4. At 40,000, the only quiet pair of runs had 33 against 37.
So [the earlier rise](slow-and-returning-replicas.md) from 51 to 93 ms did not recur, and its cause is still unknown.

## The defaults

One run each on a heavily loaded machine, with 600 writers and an overload of 6 s, against the code before these changes. Thousands of receipts a second:

| | Before | Defaults |
|---|---|---|
| Three nodes on one core | 7.6 | 15.5 |
| One node down and one slow | 2.4, and 189 failed appends | 9.0, and none |

Beside an upload over full links, the live p50 and p99 were 93 and 237 ms, against 58 and 127 before.
