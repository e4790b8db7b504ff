# One simulation of the whole path

## Problem

The replicas' simulation has a model of a client, and the fan-out's has a model of a replica. Neither runs a Writer, admission,
storage or a Consumer. Only tests on real processes did, and their timing depends on the machine.

## Options

| Option | Result |
|---|---|
| Extend the replicas' deterministic simulation | Not built. Writers, admission and the fan-out are goroutines with I/O, and would have to become state machines. |
| Real nodes and clients in `testing/synctest`, with a dialer in each one's options | Not built. The dialer would be a public option of `client`, and pass through every `transport.Target`. |
| The same, with one replaceable `transport.Network` | Chosen. The caller's certificate identifies its machine. It adds 35 lines to the product. Seeds cannot run in parallel in one process. |

We expected Pebble, HTTP/2 and the write-ahead log to block virtual time. None did. The poller needs no seam, since only a
`*net.TCPConn` moves to it; the simulation therefore does not cover it.

## Evidence

A seed has about 6 virtual seconds of 100 events/s. It takes about 3 s, and 16 to 44 s under the race detector on a loaded machine.
Seeds 1 to 700 passed, and seeds 1 to 16 under the race detector.

| Planted defect | Seeds of 20 that fail |
|---|---|
| The leader applies and signs alone before the commit | 11 |
| A replica does not recognize a resent entry that it has saved | 10 |
| A Consumer skips the first record of a large batch | 20 |

The default seed, 2, fails for all three. A Writer that takes a lost connection for `session_mismatch` failed none of 10 seeds,
probably because it has a majority confirm that refusal.

## What failed

The first version failed in one of 300 seeds, for three reasons together:

- After a partition of 2 s, the leader sent the returning follower its backlog of 204 kB six times within 7 ms. The cause is probably
  the Raft library, which repeats its probe for each heartbeat response, and the delayed responses arrive together. That is [fixed](../bugs/repeated-appends-after-a-partition.md).
- That link was limited to 60 kB/s, and `simnet` kept the packets' arrival times after the limit ended. `RemoveLinkLimit` now delivers them.
- A Consumer that is pinned to the lagging replica ended with `permission_denied`, because its grant was newer than that replica's state.
  A replica now denies a permission only on a confirmed state (`TestLaggingReplicaWithoutAMajorityDeniesNoPermission`). The test issues its grants before the faults.

## Not modelled

CPU time, the loss of unsynced writes, flow control and more than one shard. So it cannot show a collapse under overload.
