# An erasure that was saved in part changed a hold

**Found by** a model's reading of the check for holds, and by an independent model-run test that interrupted `erase`.

**Symptom.** A file named an item's packing into a held container, its unpacking, and 1,000 other events. If only the first tombstone was saved, as after a crash, the item had the hold. The erasure of an unpacking and a second packing lifted one likewise. The repeat was then refused.

**Cause.** The check compares the holds before and after the whole erasure. The targets were divided by their positions alone, also after a failed condition.

**First fix.** A plan lists each key's packings and unpackings together, and `splitTargets`, which makes every division, keeps them in one tombstone.

**Tests.** `TestErasureThatIsSavedInPartChangesNoHold` and `TestSplitTargetsKeepsTheEventsOfAKeyTogether`.

**Cost.** Tombstones can be less full, and `targets` in the output is no longer in the order of positions.

**Second fix.** A tombstone has at most 1,000 targets and one shard, and spellings are grouped separately. The first check now divides a key's targets into such parts, and refuses the erasure if any subset of them changes a hold (`ListCombinedChanges`).
Later checks omit that, since a refusal after the first tombstone would leave the very state that it is meant to prevent. Above 8 parts, any hold of a present or former container refuses it.

Ordering the tombstones was rejected: two keys of one request can need opposite orders of the same two shards, and a program calls `AppendErasure` for the shards in any order.

**Tests.** `TestErasureOfOverOneTombstoneOfAKeysPackingsChangesNoHoldInPart`, `TestErasureThatOneShardsTombstoneWouldMakeHarmfulIsRefused` and `TestErasureThatOneSpellingsTombstoneWouldMakeHarmfulIsRefused`.
`TestNoAcceptedErasureChangesAHoldThatIsNotNamed` now compares `get` after each shard.

**Cost.** If a key was packed in one shard and unpacked in another, and that container has a hold, its erasure takes two commands or `--remove-hold`. The check reads the former containers of each key with packings in several shards or spellings.
