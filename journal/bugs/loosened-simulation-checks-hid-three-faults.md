# Loosened checks of the whole-path simulation hid three faults

**Found by** an independent model-run review of the tests. Three checks had been loosened, and their earlier forms failed in some runs. All three are restored.

| Check | Cause | Fix | Runs that failed |
|---|---|---|---|
| A neighbor's p99 during an upload to slow disks is at most 3 times normal | All probes of one drain met a burst of live entries. The base delay rose from 6 ms to 18 and 28, which nearly doubled the windows. | The base delay rises only once two drains have measured it. | 4 of 30, then 0 of 42, whose highest ratio was 2.26 |
| Appends take under 50 ms from 1.5 s after a follower's egress falls to 30,000 bytes/s | Only the link to the leader carries the follower's entries. The follower kept its writers until its other link was late too, and was no longer slow once the first had left. | A follower whose link to the leader is late passes its writers on, if a majority has no other late link. A node with a late link gets no further writers for 2 s. | 2 of 24, then 0 of 48 |
| The status names the slow node after 3 s of slow ingress | A peer whose frame took over 350 ms counted as dead, and a dead link is not late. | [Bytes count as traffic](deadlines-covered-whole-transfers.md). This test's network now splits writes into segments, as TCP does. | 1 of 24, then 0 of 48 |

The egress of 7,500 bytes/s stays as a further case.

Two variants of the second fix failed. Reporting that follower as `slow_replica` named a healthy distant site in all 60 runs. Without the 2 s, 12 of 60 runs had one append of about 120 ms after the recovery time, probably from a writer that the balancing had sent back.

The slow start also multiplied the interactive bytes in flight, which do not grow with the window. That had failed the test with slow links in about 1 run of 100. It now multiplies only those of backlogs.

**Tests.** The restored checks, `TestBaseDelayRisesOnlyAfterTwoDrainsMeasureIt` and `TestSlowStartMultipliesOnlyTheBytesOfBacklogs`. The last two fail without their fixes.

**Cost.** Admission takes 2 s longer to learn that a path has become longer. A follower with a late link to its leader moves its writers, at a handshake each.

## Other tests

- The test of holdings during rebuilds has 8 rounds and its compaction again, and a second form blocks batched history reads. The tests of the signature tables have their earlier sizes. They showed no fault.
- The expected failure with jitter names its utilization, and the one with a distant follower names that node.

## Seeds

The seed now also determines `crypto/rand`, and so the keys and shard IDs, and the simulation uses one processor. A run still repeats only approximately:
Go's runtime draws the order of timers at one instant, of ready `select` cases and of map entries, and the values of `math/rand/v2`, from a generator that a test cannot seed.
Replacing that needs a patched runtime. So each limit was given a margin by fixing the system, and checked over many runs.
