# An erased container keeps its content in a shard without its events

**Open. Found by** an independent model-run test of erasures, on real processes. 5366c9d2 has it.

**Symptom.** A port opened between the parent's copy of a packing and the child's, and the container had no event in the port. After `erase 'nl/*'` of the container, the pallet keeps it, and gets its later hold.

**Cause.** The port gets no tombstone, since no event matches there. One would end no link either: `HistoryReducer.EraseKey` ignores a key without events.

**Failed attempt.** With a target in every named shard, and an `EraseKey` that needs no event, the case passed on real processes. But a submitted proposal for a container without events in the port then took its pallet out of a hold, in silence.
`Client.Erase` and every proposal already name keys without events, so a stricter check would not be enough: their stored tombstones would lift such holds at the upgrade.
A tombstone that is marked as ending links would avoid that. It needs a new feature level, and was not tried.

**Test.** `TestErasedContainerHasNoContentInAShardWithoutItsEvents` is an expected failure.
