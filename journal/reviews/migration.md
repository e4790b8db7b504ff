# Review of `upgrade migrate` and of the tests that it changed

An independent model-run review. Its bugs are in [migration-of-keys.md](../bugs/migration-of-keys.md).

## Runs with real processes

| Run | Result |
|---|---|
| 22 random histories of 14 shipments, in a country's shard and a port, with five spellings, packings, holds and 25 to 40% of the events erased. `get` and `holdings` of 8709d7a4 before the migration were compared with this version's after it. | Equal in 20. In 2, a released hold was open again. None was hidden. |
| 45 runs killed with SIGKILL, and 11 kills of nodes, under three writers of 8709d7a4, in a country of c66c6c6 with flattened copies. Then a rolling upgrade. | Every line was saved once. The revoked copy stayed revoked, and the other was adopted once. |
| 33,000 spellings and 100 erased holds on three nodes: five killed pairs of runs, and then two concurrent runs. | 10.8 s on three shared cores. Each hold was opened once. Both runs appended every alias, which changed no answer. A repeat took 0.11 s. |
| A key with 3,000 aliases | `get` 0.19 s (0.12 s in 8709d7a4), `history` 0.14 s, `audit --key` 0.41 s, `erase` 0.36 s. `prove` refuses above 64 spellings, as documented. |
| `holdings` of 30,000 keys with aliases, and an erasure of 4,950 of them | 0.49 s (0.45 s in 8709d7a4), and 0.97 s. |
| `restore --from-store` of 9733fbd and 8709d7a4, then `recover`, `migrate` and `finalize` | The audit and the hold were right. c66c6c6 had no such restore, and the command refuses its store. |
| The object store is down | The migration fails, and succeeds later. With an evicted alias, `get` and conditions are right, and `history` fails. |
| One shard is restored from before the migration | Wrong answers, now fixed. |

## Changed tests

| Test | Finding | Action |
|---|---|---|
| `TestForgedHoldReferenceAtTheFirstFeatureLevelPutsNoShipmentOnHold` | Its expected failure and its known issue were deleted. The successor gives the hold's key another event, which avoids the bug. | Both are restored. |
| `TestKeysThatThePreviousReleaseStoredInCapitalsAreFound` | An exact `last_position` had become a lower bound. | It expects the alias's position. |
| `TestEventsUnderAnotherHostsDigitalLink` | No successor checked that `get` finds nothing after the key's erasure. | `TestMigratedKeysMatchModel` does. |
| `TestHoldsResolveWhileTheStoreIsDown` | No hold was opened or released during the outage any more, and the search's result was ignored. | Both are checked. |
| `TestQueryOfTwoCountriesCoversUnlistedSpellingsWithoutSendingThem` | It no longer checked a holder under the other country's spelling. | A new test does. |
| The race of a release with a hold under another spelling, conditions at level 1, replicas' scans of spellings, proofs of hold references, rolling upgrades from before 8709d7a4 | Gone with their mechanisms. | None. |
| The other changes in `test/{commands,erasure,archive,conditions,upgrade}`, `client` and `custody` | As strict as before. Several expected failures became assertions. | None. |

`TestLevel1CountryWithFlattenedCopiesMigratesUnderLoad` timed out in both runs with `-race` on three overloaded cores, and is unchanged. Its writers did not stall. Each awaits
50 conditions of a port a second in turn, and a condition took 87 to 250 ms there, so the backlog outlasted the timeout. Without `-race` one took 18 ms, as in 8709d7a4. On idle cores it passed with `-race` in 21 s.

## Adoption needs a flag

By default, the command replaced a flattened copy by a grant that the broker's revocation no longer ends. That weakened authority without a decision by the operator.
It now names such holders and changes no grant in that shard, unless it has `--adopt-holders` (`TestMigrationAdoptsNoHolderWithoutItsFlag`). The tests that expect an adoption give that flag.

## Further tests and external checks

| Check | Finding |
|---|---|
| `TestEraseCoversAKeyThatOnlyTheQuarantineHasAtFeatureLevel1` | It no longer required exit code 3 for an unknown key. That is restored. |
| `TestStrangerCannotRestoreAnEarlierSubject` | It lost a step that only level 1 allowed. Its refusal is unchanged. |
| The names of 39 deleted or renamed tests | Most concern the suspension of copies, former keys, or nodes that serve below level 4. Their bodies were not all compared with successors. |
| External scripts for upgrades, flattened copies, a rehearsal at level 1 and forged hold references | Changed on purpose: they run `upgrade migrate`, and reach it from stopped nodes or through 8709d7a4. Those for upgrades therefore no longer restart one node at a time. A comparison of their text shows no assertion removed, but the rehearsal waits for leaders in place of `status --wait` until it has migrated. They were not run again for this review. |
