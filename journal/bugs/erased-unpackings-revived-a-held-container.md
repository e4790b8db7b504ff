# Two erasures of unpackings put a key under a hold

**Found by** a model's review of [the fix for two erasures that lift a hold](concurrent-erasures-lifted-a-hold.md); it was a known issue.

**Symptom.** An item had left a held container by two events. Two concurrent erasures, one of each, both exited with 0, and the item had the hold.

**Causes.** The check read only the containers that the item was in before or after its own erasure, so it saw no hold and watched no tombstone. The check after a tombstone ignored added holds.

**Fix.** The check also reads the parent of each packing that the erasure leaves, even an ended or withdrawn one, and that parent's containers (`ListRemainingOwners`).
A hold of any of them makes the condition watch tombstones. Their events do not fail it, so a busy former container blocks nothing. The check after a tombstone reports an added hold too.

**Tests.** `TestSecondOfTwoErasuresThatTogetherPutAKeyUnderAHoldIsRefused` and `TestHoldThatTwoErasuresAddIsReportedBeforeFeatureLevel4`.

**Cost.** The erasure of a single packing or unpacking reads the histories of the key's former containers, and is refused if one cannot be read.

**Still open.** If the hold is opened after one erasure's check, that one watches no tombstone (`TestTwoErasuresPutNoKeyUnderAHoldThatIsOpenedBetweenTheirChecks`).
Watching the events of all former containers would end that, but any busy one would then prevent the erasure.
