# Deferred inherited entries, index failures and segment heads (model-reviewed)

## Deferred entries: 0297f82, 35b4474

Read: `isDeferred`, `findOriginCommit`, `hasJoinerAhead`, `getLogVersion`, `rejoinOnceStored` and `canServe`. Seeds 7001 to 7100 of `TestRandomFaults` and
`TestRandomFaultsWhileReplicasJoin` passed. The known issue was removed, but the simulation reproduced it in three cases:

| Case | Test | State |
|---|---|---|
| A node returns with more records than the founder, from a generation that an earlier recovery abandoned | `TestJoinerWithAbandonedRecordsEndsNoDeferral` | Fixed. The test reported a fork before. |
| Those records come from a restored backup | `TestJoinerWithAnAbandonedBackupEndsNoDeferral` | Fixed later, by the replay below |
| Feature level 1 | `TestFounderAtFeatureLevel1KeepsNoRecordWithoutAReceipt` | Known issue |

`hasJoinerAhead` compared only positions. A leader that has applied `originCommit` has every retained record of earlier generations, so it now ignores their joiners.
A complete fix would replay the deferred entries without storing them, and compare the joiner's root.

## The simulated operator: 05dbbab

**As strict for safety.** The offered position must still cover the last receipt, and the checker still requires one chain and convergence of the named node.

**Weaker for progress, in one case.** A refusal for entries of another recovery used to fail a run. It needs `mayBeSuperseded`, which needs `damagedQuorum`, so it occurs only where the test
already accepted a loss. The test was wrong to ignore advice that a real operator gets, and seed 2592 failed for that before the deferral. The change is accepted.
Seeds 3405 and 4528 show a real cost of the deferral: one more flag. The three seeds are now a test.

The commit also doubled the default of `-delay-step`, which halved the tested delays. It is 10 ms again.

## Old images and lost disks on a majority

**Agreed that it is a limit.** The two runs of [the argument](../bugs/recover-trusted-a-rebooted-disk.md) end in equal states on every node, and the second has destroyed every copy of the receipt.
So no design can restore or detect it from the nodes.

That `recover` then needs no accepted loss is a choice, as the argument says: it could refuse in both runs. The choice is acceptable, because the shard elects no leader until an operator runs `recover`,
and a given head makes that refuse. The replacement test asserts both.

## Index failures: 043e939

No defect found. `use`, `commit` and `runUntilDiskFull` each check the failure after the operation, so a discarded write or sync is never reported as a success. The fault tests passed three times.
`RemoveAll` is not suppressed, so a failure during `Open` still deletes the index, which the next start rebuilds.

## Segment heads: 9cd15de

The inclusion proof binds the chain hash and position, and the registry verifies the head. The replaced expected failure is stricter.

**Found at that commit:** objects of an earlier release never get a head, so they are uncovered until a new segment is uploaded. With a backup at position 5 and objects up to 192,
a given head of size 191 recovers only 128 records, and one of size 193 only 5. The changelog says that a head at or after their end suffices. `recover` refuses first, so the loss is not silent.
The uploader should store the head of its last archived segment whenever the store lacks it.
