# Opening a port by an ordered split

## Problem

`shard create` registered a port and then issued copies of the country's grants. No entry related the two logs, and four expected failures had that one cause:
a key revoked during the copy was live in the port, appends failed until the copy ended, two clocks decided which holds preceded the port, and a
condition missed a writer that was still using the country's shard. Flattened copies also outlived their broker.

## Decision

1. One registry entry creates the pending port and holds its signed split (`PlanSplit`).
2. The port's leader confirms its majority, submits the split, reads the first checkpoint after it, and proposes the `inherit` entries. A new leader continues at the verifier's next index.
3. A port's entry in the country's shard has a `for_port` element in its proposal. After the split the applier refuses it with `moved`. The sequence check comes first, so a resend gets its receipt.
4. The writer saves a filler of another session under the first moved sequence number, and only with that receipt signs the events for the port.

A stale route is harmless in both directions, so a writer checks nothing for each entry. The country refuses after the split, and the port before the import's end.

## Options

| Question | Rejected | Why |
|---|---|---|
| Who appends the split | The command, after the registry entry | A kill between the two leaves a pending port for good, and every `'nl/*'` command waits for it. |
| | The command, before it | A kill sends the writers to a shard that does not exist. |
| Proof of `moved` | A fallback signature with every routed entry, as for conditions | It doubles a writer's signing for an event that happens once. The fallback also continues the session, so it would not invalidate the successors. |
| | A majority's refusal alone | `for_port` is not signed, so one faulty replica could save the entry later without it. |
| Is the port open | A registry change | Nodes cannot sign one. A port's replica answers instead, which keeps an open port independent of its country's shard. |
| A condition's first term | Only positions up to the split, which could be cached | A hold that is addressed to the country's shard later would stop failing the condition, even long after its receipt. |
| `for_port` below feature level 2 | Omitting the element | A node whose registry lags would drop the fence. The earlier release refuses the element as a malformed entry and saves the next, which is the right result while no split exists. |

The planned split is signed for one sequence number. If another entry takes that first, the port stays pending, its writers keep using the country's shard, `status` reports it, and the command signs another.

## Flags of c66c6c6

A first version refused all of these for a port that inherits, which broke documented scripts for no gain.

| Flag | Now | Why |
|---|---|---|
| `--grants-from` another port | Inherits, then copies | The country's keys could already append the port's events. The check for interrupted copies ignores inherited grants, since a revocation in the other port does not concern them. |
| `--grants-from` the country's shard | Copies only to a port without a split | It finishes an opening that the previous release began. |
| `--grants-from none` | Refused | Ignoring it would give keys the access that the operator has excluded. Obeying it needs a port without a split, which has the faults above, or a split without an import, after which every running writer of the port fails. |
| `--delegated-grants skip` | Accepted | It promised an intact tree. The broker's later `copy-grants` finds its grants present. |
| `--delegated-grants flatten` | Accepted if nothing is copied | It promised that no append fails, as inheriting does. A flattened copy would outlive its broker. |

## Holds

A port's release lifts the country's holds up to the split's position. `ResolveHold` no longer depends on the order of two logs' timestamps.

A recovery can lose the split, and later entries then reuse positions below it. `recover` repeats the split, but a release in the port may precede that one. The port's import therefore records
the country's epoch, and the cutoff is at most the size that the next recovery kept. A first version used the shard's first recovery, which reopened released holds if that one preceded the split.

Two limits have no fix:

- A port that opened without a split has no recorded order against its country's log, and a later split cannot supply one, since the port's releases precede it. Its cutoff is the registry's timestamp, and at most that split's position.
- An event that is addressed to the country's shard names no port, so nothing can order it against a port's condition. It counts if it was acknowledged first, and as a hold it stays open.

## Measurements

With 20,000 grants, three nodes and a killed leader, on a 32-core machine at a load average of about 70, the port's writers waited 1.9 to 3.8 s in four runs and none failed. The kill of the port's leader came at positions 4,098 and 5,458 of the import.
The wait grows with the grants, and a writer's default timeout is 10 s.

At feature level 1, with one new node and two of c66c6c6, twelve routed writers saved 17,830 events, and all three replicas had the same chain.

## Wrong guesses

- That the grant tree is all of a port's authority. Which grants a key accepts was derived from its earlier entries, which a port does not import; `test/split/acceptance_test.go` has both consequences.
- That only the copy at creation needed its depth limited. A second operator's `shard copy-grants` needs it too.

## Changed tests

| Test | Now |
|---|---|
| `TestNewPortRefusesNoAppendBeforeItsGrantsAreCopied` | `TestNewPortRefusesNoAppendForLackOfAGrant`, and `TestPortOpensUnderLoad*` |
| `TestConditionOfPortCoversConcurrentEventInCountryShard` | `TestConditionOfPortCoversConcurrentEventOfAWriterFromBeforeItsOpening`, and `TestConcurrentHoldAddressedToTheCountryShardStaysOpen` for the limit |
| `TestReleaseInPortWithFastClocksLeavesLaterHoldInCountryShard` | An ordinary test |
| `TestRepeatedCreateNamesAnEarlierCopyOfARevokedGrant` | Removed with the copy. `TestRepeatedCopyNamesAnEarlierCopyOfARevokedGrant` covers `copy-grants`, and `TestRevocationCoversAPortThatOpensAfterItListedTheShards` the opening. |
| `TestFlattenCopiesTheGrantFromAScannersNextBroker` | `TestPortInheritsTheGrantFromAScannersNextBroker`; its appends moved to `TestPortInheritsAKeysAcceptanceOfItsGrant` |
| `TestNewProcessIgnoresAnUnrelatedGrantAfterItsOwnIsPruned` | Its port's part is `TestPortInheritsAKeysRefusalOfAnUnsolicitedGrant` |
| `TestAppendsToAPortSucceedWhileItsShardOpens` | Appends with the broker's scanner, without a second command |
| Tests of `copy-grants` with `flatten` or `skip` | Each issuer runs the command |
| Tests of copies, creators, unconfirmed registries and old spellings in a port | Use `CreatePortWithoutSplit`, since such ports still exist |
