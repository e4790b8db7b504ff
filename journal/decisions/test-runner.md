# One queue for all tests and checks

## Problem

`.ci/run` took 28 to 40 minutes on 32 cores. Its 17 steps ran one after another, each package with clusters waited for its slowest
test, and `set -e` hid every step after a failure. Earlier attempts with `go test -p` [overloaded the machine](../reviews/flaky-tests.md),
because it counts tests, whose costs range from milliseconds to 1,200 CPU seconds.

## Options

| Option | Result |
|---|---|
| Larger `-p` and `-parallel` | Tried earlier: 8 failures in one round. |
| Parallel lanes in the shell, with `nice` for pure tests | Not tried. Many tests outside `test/` have real timers, and would starve. |
| A semaphore of clusters in the harness | Not tried. It cannot order tests, and one that starts two clusters can deadlock. |
| Admission by the measured load | Not tried. It would start nothing on a busy machine, and no two runs would have the same order. |
| One process for each test, from one queue with recorded costs | Chosen: `test/runner`. |

A job weighs its CPU time over its wall time, and the longest starts first. A test without a recorded cost gets a default, so
`costs.txt` needs an update only when a long test is added. Each job is a session of its own, because Linux's autogroups then give a
job its share of the processors, however many threads the others have. Tests under two minutes get a fifth of a share.

## Numbers

Fresh clones on 32 cores, with the dependencies in Go's cache. Other work shared the machine in each run.

| Run | Wall time | CPU seconds | `TestPromisesHoldUnderSeededFaults` |
|---|---|---|---|
| No recorded costs, `-cores 26`, 1,561 tests | 11 min 33 s | 14,391 | 306 s |
| Longest first, equal shares, about 7 cores of other work | 12 min 54 s | 15,231 | 618 s |
| Priority for long tests, about 3 cores of other work, 1,752 tests | 9 min 35 s | 13,510 | 204 s |

None of these passed: their failures are below, or were regressions of other changes. Equal shares were a mistake. A campaign needs three
cores, its log grows while it waits for them, and it then exceeds its timeouts. A low priority for whole commands was another: the 32-bit
tests and the TypeScript tests starved. `costs.txt` has each job's shortest run, since a run on a busy machine underestimates its cores.

The first passing runs, on fresh clones beside other work, took 483 s at bff5970 and 573 s at 5b9744d. The serial script took 2,127 s at c66c6c6.

The floor is `TestPromisesHoldWhileTheObjectStoreFails`, whose faults last eight times as long under the race detector.
`GOMAXPROCS=4` for the nodes saved nothing: 3.1 CPU seconds in place of 3.2 for one test.

## Commands that waited out their timeout

| Command | Cause | Change |
|---|---|---|
| `erase --key-hash`, as `status` recommends it | Replicas called a stub without a tombstone `unavailable`, so the command retried the read. The first guess was that it retried a refusal. | They answer `range_unavailable`. |
| `recover` with the head of a lost shard | It waited for a majority of the registry that it was about to recover. | It answers once every node has said that its copy is no longer. |

## Tests that failed at random

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestOutboxOnAFullDiskDrains` | 6 of 60 | A bug: bbolt's map freelist splits a random run of pages, which fragmented the reserve. | The array freelist: 0 of 120, half of them with other disk sizes. 120,000 entries take the same CPU time. |
| `TestFailedRelaysDelayNoOtherView/slow`, `TestSlowPairsDipsAndStarvedMachinesDelayOnlyThemselves` | Both accepted either outcome | Go's scheduler decided the order in which views joined, and a map's order the penalties. The feed's own random numbers were the first suspects, and needed no seed. | A seed delays each dial by under 0.1 ms. Both are strict again. |
| `TestIdleConsumerHoldsItsPollsAndStillSeesAFork` | 14 of 60 | It counted a head of the registry, which a Client requests at a random time within 30 s. | It allows one of those, and still none of the shard. |
| `TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog` | 2 of 3 full runs | `status --wait` had to precede a wipe 10 s after a node's start. | It waits for health apart from the problem that this wipe reports. |
| `TestOperationsGuideRunsUnderLoadWithNoFailedAppend` | 1 overloaded run | Its final replays, one after another, exceeded two minutes. | They run concurrently, within the same limit. |
| `TestCheckerCatchesAMissingFsync` | 1 full run | The defective build lost nothing. A stall of over 1 s before the power loss has that effect, since the simulated cache then writes everything back. That this happened is inferred. | The cache keeps its last 32 unsynced sectors. With an injected stall, 0 of 5 runs fail in place of 5. |
| `TestHangingS3StoreDelaysOnlyReadsOfOldRecords` | 1 full run | SeaweedFS failed every write for two minutes, probably because a second one ran on the machine: it names its gRPC sockets by port alone. Starting a second one with equal ports stalled the store's tests for 70 s, until they were stopped. | Each run has its own ports, and then passes beside a second server. |
| Tests of archived countries | 2 in the first run | Their ports are fixed, and they no longer share a process. | `harness.LockFixedPorts` |

The fan-out's simulation is still not exactly repeatable. With slow relays, ten runs of seed 2 gave 8 to 9 ms, of seed 3 gave 11 to 13,
and of seed 70 gave 93 to 95; the limit is 25. Three of 100 seeds exceed it, and seed 70 is now the known issue's expected failure.
Delaying each write by the seed as well did not make runs equal, and was dropped.

The client's tests with a short timeout, a sleep, a consumer or a faulty node, except the outbox's, run in virtual time, with the same limits.

## Tests that were made stricter

| Test | It now fails if |
|---|---|
| `TestRelayDropsPagesBySizeAndAge`, `TestIdleStripeDropsItsFragmentsWithinMaxPageAge` | `Server.Run` does not drop old pages, or old fragments. |
| `TestSourceOverBudgetRedirectsToItsRelays` | Existing subscribers are not redirected. Its former body is `TestSourceOverBudgetRedirectsANewSubscriber`. |
| `TestRevocationCommitsWithAFollowerThatHasNoSpaceForItsLag` | The revocation fails in any other way than by its deadline. |
| `TestRecoverRefusesWhenAnOldImageAndALostDiskFormAMajority` | The checker does not see the receipt's position reused. |
| Those that need a tmpfs, a file lease or `tcp_diag` | It is missing, and `CI` is set. |

## What still depends on real time

Cluster tests that expect a refusal within a `--timeout` of 1 to 5 s keep that limit, since a longer one would weaken them. The sleeps
in `TestFormerReplicaKeepsNoContent`, `TestStoreIsSalvagedOnlyOnceAPeerHoldsAnIntactHistory` and the test of the erasure deadline wait
for a timer of the product, and a slow machine cannot make them fail.

## Where the race detector's time goes

The suite takes 24,000 CPU seconds, so 32 cores bound it at 13 minutes. A profile of one archive test had about half of its samples in the detector's own calls, mostly for accesses in `entry`, `codec`, the storage, SHA-256 and zstd.
Compiling those without instrumentation was rejected: they are where a reused buffer would be read. Only fewer or smaller tests can shorten the run.
