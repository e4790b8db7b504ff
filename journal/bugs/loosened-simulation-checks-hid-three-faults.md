# Loosened checks of the whole-path simulation hid three faults

**Found by** an independent model-run review of the tests. Three checks had been loosened, and their earlier forms failed in some runs. Two are restored. The first improved, but still fails now and then, and is open.

| Check | Cause | Fix | Runs that failed |
|---|---|---|---|
| A neighbor's p99 during an upload to slow disks is at most 3 times normal | All probes of one drain met a burst of live entries. The base delay rose from 6 ms to 18 and 28, which nearly doubled the windows. | The base delay rises only once two drains have measured it. | 4 of 30, then 2 of 139, at ratios of 3.02 and 3.04 |
| Appends take under 50 ms from 1.5 s after a follower's egress falls to 30,000 bytes/s | Only the link to the leader carries the follower's entries. The follower kept its writers until its other link was late too, and was no longer slow once the first had left. | A follower whose link to the leader is late passes its writers on, if a majority has no other late link. A node with a late link gets no further writers for 2 s. | 2 of 24, then 0 of 48 |
| The status names the slow node after 3 s of slow ingress | A peer whose frame took over 350 ms counted as dead, and a dead link is not late. | [Bytes count as traffic](deadlines-covered-whole-transfers.md). This test's network now splits writes into segments, as TCP does. | 1 of 24, then 0 of 48 |

The remaining misses of the neighbor follow a random burst of live entries. Admission does not delay those, and the neighbor's entry waits for two long syncs of the shared
write-ahead log, to which the upload adds its target delay. Only a lower target, or an order of syncs by shard, would remove that; neither was built. So that test keeps its limit of 4, and
`TestUploadBesideLiveBurstsDelaysANeighborLittle` is expected to fail. Its bursts alone give 71 to 73 ms, and with the upload 87 to 139 in 64 runs, against the goal of 78.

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
Replacing that needs a patched runtime. So each limit was checked over many runs.
