# Review of canonical keys and custody version 5

This is a model-run review.

## Wrong answers that it fixed

| Symptom | Cause | Test |
|---|---|---|
| After the upgrade, a release with `if_last_position` 0 was saved over a hold that c66c6c6 had stored in capitals. | [No posting under the canonical key](../decisions/stored-spellings.md). | `TestKeysThatThePreviousReleaseStoredInCapitalsAreFound` |
| Shipping 1 kg of 800 expired the lot, with its holder and its pallet's hold. | The type did not say that the event covers only part of its key. It now has the suffix `.quantity`. Such a lot keeps its row until a writer ends it, and stored events keep their types. | `TestLotKeepsItsRowAfterSomeOfItLeavesOrEnds` |
| A holder was named although an ambiguous unpacking may have ended the link. | That unpacking counted as an erased event, which a later `DELETE` settles. It now keeps its own time and parent. | `TestLaterUnpackingDoesNotSettleAnAmbiguousOne` |
| A lot lost a hold. | Two bounds assumed that an unpacking can only lower a later balance. But an `OBSERVE` without a quantity starts an unknown amount in an empty parent. | `TestLotThatIsObservedAfterAnEmptyingHasAnUnknownAmount` |

`TestAmbiguousEventsGiveAnAnswerThatHoldsForEachSubset` is the model that ambiguous packings lacked. It failed on the last row after 387 cases, and now passes 1,500.

A container number on hold needed a majority, although its rows show whether the BIC URN has any event (`TestHoldOfAContainerNumberNeedsNoMajority`).
The price: a tombstone of only the whole URN now also removes the effect of its release. `erase --key` and `Client.Erase` cover both spellings. A GS1 identifier still reads the log, as `get` of c66c6c6 did.

## Claimed limits

| Claim | Verdict |
|---|---|
| No design finds a hold under an unlisted spelling whose events are all erased. | Agreed only where the erasure preceded every replica's indexing. Otherwise the postings lead to the stubs, and their key hash to the row. |
| Equal narrowed copies of an event and its correction must stay withdrawn. | Disagreed. The first event of each entry has the whole list, so a reader of the history could tell them apart, or at least answer unknown. |
| `objectsHash` is the writer's claim. | Agreed. It only enters a digest with every fact, so it gives no more than declaring a copy of the event does. |
| The contents of a container that has left keep their rows. | No wrong answer: they get the holder from its history. It costs memory without bound. |
| Expiry follows the log's order of types. | That is a wrong answer if a `shipping` is uploaded after the later `receiving`. Event times can be erased, so a fix needs an expiry that the log records. |

`readCoveredShards` checks the permission before and after each read that covers the country's shard, and had no fault.

## Tests that had become weaker

`TestGeneratedMembersAreStable` no longer froze all of the stored member, and `TestFingerprintIgnoresOnlySpelling` ignored the exact identity. Both are strict again.

## Cost

One `get` of a lot, with three nodes on a heavily loaded machine:

| Pallets | 20 | 500 | 4,000 |
|---|---|---|---|
| All emptied | 0.10 s | 0.19 s | 0.42 s |
| All on hold | 0.15 s | 1.2 s | 7.7 s |

Each hold on a GS1 identifier takes one sequential search.

## Second review

Another model-run review read the fixes above, and ran the index's and the scan's tests under the race detector. It found two faults.

| Symptom | Test |
|---|---|
| After a downgrade and a second upgrade, the scan skipped what c66c6c6 had indexed in between. | `TestIndexThatAnEarlierReleaseHasExtendedIsUnscanned` |
| At an earlier position, the rows of a container on hold omitted an erased release under its BIC URN. | `TestEarlierPositionHasTheErasedReleaseUnderABICURN` |

It then worked on the disputed limits: [late departures](../decisions/late-departures.md), [the scan and erased holds](../decisions/stored-spellings.md), and [stored corrections](../decisions/event-identity.md).

## Third review

A third model-run review read the second one's changes. Pinned rows had one fault: an attester that was rebuilding such a row at two checkpoints reused its page's chunks,
although the deadline had passed in between. Its manifest then differed from other attesters' (`TestAttestersAgreeIfADeadlinePassesDuringARebuild`).

It agrees with the [limit on erased spellings](../decisions/stored-spellings.md) for erasures that have happened: nothing stored links the hash to a shipment.
A view could only call every GS1 identifier of the shard uncertain. Later erasures could record the link, so they remain a known issue.

The reducer had become slower, partly through a second search of each payload for `eventTime`. These are instructions for each event in `BenchmarkCustodyReduce`,
counted by Cachegrind with `GOGC=off`, as the difference between 52,224 and 1,024 iterations:

| Version | `mixed` | `holder` | `epcis` |
|---|---|---|---|
| c66c6c6 | 2,515 | 20,081 | 40,566 |
| Before this review | 3,688 | 21,057 | 39,719 |
| `eventTime` from `ParseFacts` | 3,285 | | |
| Also fixed-width times in the header | 2,825 | 20,580 | 37,335 |
| Also one parse of the type, and an early return without facts | 2,551 | 20,338 | 37,912 |

The payloads are random; a second run of c66c6c6 gave 2,526. With the table, the index and the generator of `syntheticLog`, on 8,000 keys, an event takes
18,142 instructions without a holder and 28,629 with one. c66c6c6 took 18,117 and 28,616.
