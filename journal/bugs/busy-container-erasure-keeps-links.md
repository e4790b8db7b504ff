# The erasure of a busy container keeps its contents in it

**Found by** a model's review of [the single erasure of a busy key's events](busy-packed-key-cannot-be-erased.md), and confirmed on real processes.

**Symptom.** A container's copy of a packing was erased. Then `erase --key` of the container, which a sensor kept writing, exited with 0, and its next hold still reached the former contents.

**Cause.** Only the tombstone of a whole key ends links. The last resort took a key for no parent if no event with content said so.

**Fix.** An erased event that is no hold or release may have been a parent's, so the refusal stands.

**Test.** `TestErasureOfABusyContainerEndsALinkWhoseParentEventIsErased`.

**Cost.** A busy key with such an event, as from its own earlier erasure, needs a pause of its writer or `--remove-hold all`.

**A second case**, which was a known issue: a packing that is stored only under its child's key, against the custody rules, stayed in force. No index leads from a parent to it.
The last resort now reads every entry since the key's last erasure (`hasPackingInto`), and the refusal stands if one packs into the key. `TestErasureOfABusyContainerEndsALinkThatOnlyItsChildHas` shows it.

**Its cost.** Each key that reaches the last resort reads the shard once, and is refused while an evicted segment is unavailable. With 300,000 entries the erasure took 5 s on a saturated machine, so a billion would take hours.
A pause of the key's writer avoids that. A limit on the scan would leave no last resort in a large shard.

**Tried: no last resort.** `TestErasureOfABusyContainerEndsALinkThatOnlyItsChildHas` then passes, and three tests fail because a busy key stays refused: `TestErasureOfAKeyWithAnEventAfterEveryCheckEnds`,
`TestKeyWithAnEventAfterEveryCheckBlocksNoOtherTarget` and `TestUnpackedKeyWithAnEventAfterEveryCheckIsErasedUnlessItIsHeld`. That keeps the content of every busy key, to correct a link that the rules do not allow, so it was undone.

**Considered.** The container's history is the same with and without such a child, so only a scan of the whole log finds the link. Writers cannot refuse the packing, since the parent's copy may be in another entry.
A tombstone could mark the end of the links with a target that covers no event, such as the genesis. No row matches that, so each `get` would read the history of any container with an erased event, and need a majority.

**Also considered, and not built.**

- Refusing the last resort if a view lists a child of the key. Its index has neither lots, nor expired rows, nor dropped packings, and an eraser need have no view, so the bug would stay.
- A condition that ignores harmless events, so that no last resort is needed. Only the payload shows a packing, and a replica that has caught up from a peer can have that event as a stub, so the replicas could disagree and fork.
- A target for a whole key up to a position. A hold that the container gets after that position would still leave its contents at the tombstone, so it needs that condition too.

A model-run test confirmed that refusal on real processes. It is a known issue, with the expected failure `TestBusyKeyIsErasableWhileAnotherKeysEventIsEvicted`. The fix stays, since a refusal is safer than a link that stays in force.
