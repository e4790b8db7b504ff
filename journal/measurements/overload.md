# Overload on one machine

The code is that of [the decision on overload](../decisions/overload.md). Three runs of each build alternated on a quiet machine of 32 cores, without AVX-512, and each build used its own client.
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
