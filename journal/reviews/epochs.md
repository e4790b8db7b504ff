# Review of recovery epochs and store ownership

A model that wrote none of the code reviewed [epochs](../decisions/recovery-epochs.md) and [ownership](../decisions/store-ownership.md).

## Findings

| Finding | Fix | Test |
|---|---|---|
| A retired majority of the registry, whose nodes were still listed, replaced a later copy. | Only the copy's open set or root keys do, by the head or by an endorsement after the epoch. | `TestOnlyTheOpenSetOrTheRootKeysOfACopyReplaceIt`, whose vectors the TypeScript client runs too |
| A reader refused a genuine recovery once that had moved to new nodes. | The move's endorsement counts. | The same |
| At feature level 1, a lost node served its abandoned registry, which c66c6c6 withheld. | The node withholds any copy that a confirmed head excludes and cannot replace. The first fix needs that at level 2 as well. | `TestLostNodeWithholdsItsRegistryAfterARecoveryWithoutAnEpoch`, `TestWithheldRegistryBlocksNoFurtherRecovery` |
| At level 1, `status` without a leader took a longer abandoned replica for the current one. | The voters' history counts where epochs are equal, as at c66c6c6. | `TestStatusCountsARestoredReplicaOnlyOnTheSameHistoryWithoutAnEpoch` |
| A rehearsal from a backup of level 1 became the store's owner with `upgrade finalize`, and erased there. | The level in the owner record lets its recovery record an epoch. | `TestRehearsedUpgradeOfAnOldBackupOnlyReadsTheStore` |
| One clock decided an epoch's number, even below one that the store recorded. | The median of the clocks, and the owner record | `TestOneWrongClockChangesNoEpochNumber`, `TestRecoveryFollowsTheEpochThatOnlyTheStoreRecords` |

`TestLostNodeGivesUpARegistryThatMovedItsReplicas` required the first finding's behavior. It now requires a withheld copy, as at c66c6c6, and its replacement after an endorsement.
The conditional write of an owner record passes against SeaweedFS.

Refusing a lossy recovery at level 1 was rejected: `upgrade finalize` needs the registry that the recovery is to resume.

## Limits

| Case | Verdict |
|---|---|
| A reader reaches only abandoned nodes. | Agreed. Every message that it gets could also come from a country that was never recovered. |
| Copies of a majority's disks own the store. | Agreed. They have the keys and state of a majority that moved to other machines, which must keep the store. |
| A checked request takes effect after a handover. | Agreed for a store that conditions a request only on its own object. Revoking the former owner's credentials before the handover excludes it. |
| Clocks order two recoveries without a common trace. | Agreed. Readers compare only recorded numbers. If most clocks were far ahead in the earlier recovery, or far behind in the later, the earlier history wins on its return, and the later one's registry is quarantined. With two live replicas, one slow clock suffices. |
| At level 1, a lost node returns without a restart, or while nobody confirms a head; or a rehearsal shares the store. | These remain as at c66c6c6, whose readers can decode no record of a recovery. No recovery after `upgrade finalize` has them. |
| An overridden founder applies a record without a receipt. | Not a limit: a founder could apply its inherited entries only once a majority has joined. A peer joins from a snapshot of the applied state that lists it, so this needs another join protocol. It stays a known issue, with its expected failure. |

[A further review](recovery-fixes.md) checked these fixes, and disagrees about two live replicas.
