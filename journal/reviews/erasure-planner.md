# Review of the tests that the planner of bounded erasures changed

An independent model-run review of `test/erasure`, `client` and the proposals' tests, against dc62ca92. [The decision](../decisions/bounded-erasure.md) has the mechanisms that went.

| Change | Verdict |
|---|---|
| `concurrent_erasures_test.go`, `unrelated_erasures_test.go`, and the tests of retries and watched keys in `client` | Gone with the simulation and its conditions |
| `partial_erasure_test.go`, `TestSplitTargetsKeepsTheEventsOfAKeyTogether` | Their property still applies to links, and [was broken](../bugs/erasure-left-repeats.md). Restored for those. Without links, a part may add a hold, like the whole. |
| `revived-packing` | Gone with the refusal of an erasure that adds a hold |
| Refusals for a hold after the plan, in `concurrent_events_test.go`, `port_holds_test.go`, `possible_parents_test.go` and `erase_proposal_test.go` | Gone with their mechanism. The replacements require that the later event stays. |
| `TestProposalIsRefusedForTheHoldOfAContainerWhoseEventsAreErased` | Lost, although `submit` still checks. Its case by position fails now: restored as an expected failure, and a known issue. |
| `TestErasureOfABusyContainerEndsALinkThatOnlyItsChildHas` | Weakened by an added event of the container. The original fails: restored as an expected failure, under the known issue of a container without events. |
| The test of two random erasures | Lost. Restored at feature level 5: no pair removes a hold, and none with links in one shard adds one. |
| The limit on needless refusals | Lost. The former one, half of the needed refusals, measured the simulation, and the check now has 20 against 32. The new limit is as many as the needed ones. |
| The eraser without `read` in the country's shard | A documented loss |
| `--no-links` in scripts and views' tests | As strict: each keeps its former subject |

## Runs on real processes

Random histories with packings, hand-overs, repeats, declarations and holds were erased by key and by file, with and without links: directly, in concurrent pairs, after a killed command, and through `--prepare`.
Meanwhile a writer kept the keys busy, nodes and a view were killed, and a port opened. One country began with 8709d7a4 and was erased before and after `upgrade finalize`.
Each erasure was compared with `get` before it, and with the set of events that it should cover. Views that tailed, restarted, replayed and restored a snapshot were compared at the end.
Markers were searched in the nodes' and views' directories, shared memory and the backup. Those runs found nothing; directed cases found the bugs above and [two](../bugs/submit-left-stale-links.md) [more](../bugs/erased-link-of-an-emptying-added-a-hold.md).
