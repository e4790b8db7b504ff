# An erasure that was saved in part changed a hold

**Found by** a model's reading of the check for holds, and by an independent model-run test that interrupted `erase`.

**Symptom.** A file named an item's packing into a held container, its unpacking, and 1,000 other events. If only the first tombstone was saved, as after a crash, the item had the hold. The erasure of an unpacking and a second packing lifted one likewise. The repeat was then refused.

**Cause.** The check compares the holds before and after the whole erasure. The targets were divided by their positions alone, also after a failed condition.

**Fix.** A plan lists each key's packings and unpackings together, and `splitTargets`, which makes every division, keeps them in one tombstone.

**Tests.** `TestErasureThatIsSavedInPartChangesNoHold` and `TestSplitTargetsKeepsTheEventsOfAKeyTogether`.

**Cost.** Tombstones can be less full, and `targets` in the output is no longer in the order of positions.

**Still open.** A tombstone has at most 1,000 targets and one shard, and spellings are grouped separately (`TestErasureOfOverOneTombstoneOfAKeysPackingsChangesNoHoldInPart`).
A check of each tombstone by itself would refuse such an erasure although its whole changes nothing. That is not built.
