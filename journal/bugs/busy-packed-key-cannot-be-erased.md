# A packed key that is written continuously cannot be erased

**Found by** a model-run review of holds; it was a known issue.

**Symptom.** Each event of the key failed the tombstone's condition. After 32 attempts `erase` gave up, and only `--remove-hold all` helped.
A tombstone whose targets were in over 16,384 containers was refused outright.

**Cause.** The last resort erases a key's events singly up to the head, without a condition, so it was limited to keys without packings. Nothing divided a tombstone by its watched keys.

**Fix.** The single erasure of packings is checked like any other, and its condition watches the containers but not the key itself, whose later events stay.
The check after the receipt reports a later event of the key that revives a link. The planner halves a tombstone until its condition fits.
One that cannot be divided, because it has one target or the root keys have signed it, watches 16,384 keys and is checked again for the rest, as for another shard.

**Tests.** `TestErasureOfAKeyWithAnEventAfterEveryCheckEnds` was an expected failure and is now an assertion. `TestKeyWithAnEventAfterEveryCheckBlocksNoOtherTarget` required the
refusal of the busy key, and now requires that all are saved. `TestKeyWithAnEventAfterEveryCheckKeepsItsContainersLaterHold`, `TestTombstoneThatWouldWatchTooManyContainersIsHalved`
and `TestKeyInMoreContainersThanAConditionCoversIsCheckedAgain` are new.

**Cost.** None for other erasures.

**Still open.** A container that is written continuously fails every condition that watches it (`TestErasureOfAKeyWhoseContainerHasAnEventAfterEveryCheckEnds`). Dropping the watch would
trade this refusal for a lifted hold. It needs a condition that counts only holds and packings, and so a permanent mark on events that pack.
`submit` has no last resort for a busy key either: the root keys have signed the tombstone's targets, so it can neither divide them nor erase single events.
