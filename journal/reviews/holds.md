# Review of the condition on tombstones

A model-run review of [the decision](../decisions/tombstone-condition.md), by a model that wrote none of it.

## Findings

**Replicas could decide differently.** A conditional append looks up hashes that the node derives, but the client chooses a tombstone's.
It can name `epcis.HashUnlisted`, under which the index lists a replica's unlisted spellings. A replica that received a stub, or scans its records during an index rebuild, has no such posting.
The fork also needs such an event between the admitting replica's position and the commit, so it was possible only around `upgrade finalize`.
For a proposal with a tombstone, and in a recovery's replay, each index hit is now confirmed in its record (`TestTombstoneConditionFindsTheSameEventsInStubsAsInContent`).

By reading, nothing else differs: stubs keep key hashes, index terms hold all 128 bits, and a replica that lacks the range fetches it or waits.

**A bulk erasure under load did not finish.** Each retry read the whole history of 1,000 keys, which gave one of them time for another event.
A retry now reads only the new events, plans again only if one may affect holds, and bisects a tombstone that fails again.
One run each erased 100,000 of 200,000 keys on three nodes, at 10,000 events/s with Zipf keys, at a load average of about 550 on 32 cores:

| | Result |
|---|---|
| Before | Stopped after 120 s, without having printed a result |
| After | 82 s; 99,996 keys erased in 749 tombstones, and 4 refused |

**A container's hold under an unlisted spelling was missed**, so its contents could be erased out of it (`TestErasureFindsAContainersHoldUnderAnUnlistedSpelling`).

## Work that a client can cause

By reading, a condition is looked up only after the check of the `erase` permission. It has at most 17,384 hashes, and the watched ones count against the writer's budget.
Admission reads only the index, and applying covers only the positions since admission.

## Limits

| Case | Verdict |
|---|---|
| A tombstone without a condition removes any hold | Agreed. Its signer may name every hold anyway, so a refusal would take no authority from it. |
| The race at feature level 1 | Agreed that it cannot be prevented: a replica of the previous release would ignore the condition. It could still be reported afterwards, but c66c6c6 did not do that either, and `upgrade finalize` ends it. |
| `submit` of an unsettled proposal reports a failed condition as `outcome_unknown` | Correct, by reading: an earlier copy without a condition may still be saved. |
| A continuously written key is refused | Disagreed, and now a known issue. A target that covers only the events up to the checked position would need no condition on its own key. That changes the entry format, compaction and views. |

## Changed tests

`TestErasureOfAKeyWithAnEventAfterEveryCheckEnds` now packs the key after each plan, since a plain event causes no second plan. Its assertions stay, and it marks the known issue.

A second model read the diffs of a5cf1be, bcff68b and 89ef0ce, without their tests, and found no fault.
