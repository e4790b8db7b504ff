# Review of the fixes to epochs and recovery

A model that wrote none of them reviewed the fixes of [the epochs' review](epochs.md) and [the recovery's](recovery.md). It read their diffs except the start of 0e6aeab's, which [a later review](last-fixes.md) covers, and found no fault.
Their tests, and the others of their packages with `Salvag` or `Epoch` in the name, pass under the race detector: 42 in all. It then reproduced the three cases that those reviews had left.

## A rehearsal that read no owner record

Its recovery from a level 1 backup recorded no epoch. After `upgrade finalize` it equaled the owner, and changed the store.

| Option | Result |
|---|---|
| Refuse the recovery if the read fails | A store that is down would block disaster recovery. An unmounted directory or a damaged record gives no error at all. |
| Always record an epoch after a failed read | Readers at level 1 cannot decode it. |
| **The owner record has the chain hash of the upgrade's entry** | Chosen. Two upgrades differ in it, whatever the recovery has read. |

`TestRehearsedUpgradeOnlyReadsTheStoreThoughItsRecoveryReadNoOwner` failed without it. Such a recovery still records no epoch, and so has the other limits of level 1.
A rehearsal that is finalized before the store has recorded production's upgrade still takes the store, which is the limit of level 1 too.

## A crash after the first step of a recovery

In 22 crash images, the repeated recovery planned to take an abandoned history's objects, because the row that contradicted them was gone.

| Option | Result |
|---|---|
| Store the begun plan | It would also hide the shard's own objects after a repair of the store, and needs a rule for its expiry. |
| **Store each contradicted object with the chain hash that it would continue** | Chosen. It has no effect once the chain ends elsewhere, as after the restore of a later backup. |

The test is `TestCrashDuringARecoveryAdmitsNoObjectOfAnotherHistory`. An object that was unreadable before the crash was never compared, and is not recorded.
The node then knows as little as one that was restored from a backup before the fork.

## Two recoveries that clocks misorder

By reading, no record is deleted: a data replica moves to the quarantine, and a former one stays while its chain hash differs. `status` reports both.
It did not report a quarantined registry, so a change of the allowlist or a revocation there could vanish with one line in a log.
It now reports one whose last epoch the successor lacks (`TestStatusReportsTheQuarantinedRegistryOfAnUnrelatedRecovery`). It does so in the right order too, since no node can tell.

`fork_detected` for all such pairs was rejected: each second restore from one backup would stop every reader that saw the first.

The review agrees that most clocks being wrong is a limit. It disagrees for one slow clock of two, since `recover` could refuse until they agree.
It [now refuses](../decisions/recovery-epochs.md), and `TestOneSlowClockOfTwoChangesNoEpochNumber` requires that.
