# The order of probe results shaped the trees

**Found by** an independent model-run test, after `TestSlowPairsDipsAndStarvedMachinesDelayOnlyThemselves` had failed once with a p99 of 76 ms against a limit of 50.

**Cause.** Each reshape took the [probe results](../decisions/unreachable-relays.md) that had arrived. Of views that joined together, the first ones to be reached ranked first in every tree,
and trees keep their edges. Probers are random, so equal joins gave other trees in each run. About 1 in 100 shapes gives a view [three impaired stripes](three-impaired-stripes.md) in that test.
That the failed run had such a shape is inferred from its delay: it left no trace, and did not recur.

**Fix.** A new member's successful probes count from the next maintenance, at most 500 ms later, for all new members at once. A failed round still counts at once. The test is unchanged.

| Code | Distinct sets of edges, with that test's 96 views and seed |
|---|---|
| 8709d7a4 | 2 in 8 runs; 7 were equal |
| Before the fix | 12 in 12 runs |
| Probers chosen by a hash of the relay's address | 8 in 8 runs; dropped |
| The fix | 1 in 18 runs, 6 of them with the race detector |

The test is repeatable again, and passed 25 of 25 runs, and 9 of 9 with the race detector. A view with three impaired stripes still waits, which stays a known issue with its own expected failure.
