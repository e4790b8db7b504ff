# Two erasures of unpackings put a key under a hold

**Found by** a model's review of [the fix for two erasures that lift a hold](concurrent-erasures-lifted-a-hold.md); it was a known issue.

**Symptom.** An item had left a held container by two events. Two concurrent erasures, one of each, both exited with 0, and the item had the hold.

**Causes.** The check read only the containers that the item was in before or after its own erasure, so it saw no hold and watched no tombstone. The check after a tombstone ignored added holds.

**First fix.** The check also reads the parent of each packing that the erasure leaves, even an ended or withdrawn one, and that parent's containers.
A hold of any of them makes the condition watch tombstones. Their events do not fail it, so a busy former container blocks nothing. The check after a tombstone reports an added hold too.

**Tests.** `TestSecondOfTwoErasuresThatTogetherPutAKeyUnderAHoldIsRefused` and `TestHoldThatTwoErasuresAddIsReportedBeforeFeatureLevel4`.

**Second fix.** If the hold was opened after one erasure's check, that one watched no tombstone, and both were saved without a report. Now the condition watches tombstones whenever the shard keeps a packing, unpacking or emptying
that can link the key (`DependsOnErasures`), with or without a hold. That deleted the read of the former containers. Watching their events would also do, but any busy one would then prevent the erasure.

**Tests.** `TestTwoErasuresPutNoKeyUnderAHoldThatIsOpenedBetweenTheirChecks` and `TestTwoErasuresPutNoKeyUnderAHoldThatFollowsBothChecks`.

**Cost.** Such tombstones are sent singly, with a check before and after each. Another's bulk erasure in that shard can make one fail with `condition_failed` until that ends, and so can an earlier tombstone in one call of `AppendEntries`.
`submit` checks its remaining tombstones again after each of them. [A later fix](unrelated-erasures-starved-an-erasure.md) removed the failure where no container has a hold.

**Still open.** Before feature level 4 no replica can watch tombstones, so a hold that follows both checks is only reported (`TestHoldThatTwoErasuresAddIsReportedBeforeFeatureLevel4`).
