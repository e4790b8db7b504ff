# One view relays several stripes after slow relays are replaced

- **Found by:** CI. `TestFailedRelaysDelayNoOtherView/slow` then failed in 3 of 95 runs, and in 5 of 96 at 174df3d.
- **Symptom:** Pages took 47 to 101 ms to reach a view, against a limit of 25 ms.
- **Cause:** Traces show that several trees make the same view a relay at once. That its link then saturates is inferred.
- **Fix:** None. A tree learns that a member relays another stripe only from its report, up to 250 ms later. One attempt let a replica's two trees see each other's choices at once. It passed 24 of 24 runs, but the unchanged code passed 23 of 23, and three replicas could still choose the same view, so it was not kept.
- **Test:** `TestReplacementOfSlowRelaysOverloadsNoView`, an expected failure on a seed that produces such a relay.
- **Cost:** None.
