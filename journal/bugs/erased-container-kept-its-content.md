# An erased container keeps its content in a shard without its events

**Open. Found by** an independent model-run test of erasures, on real processes. 5366c9d2 has it.

**Symptom.** A port opened between the parent's copy of a packing and the child's, and the container had no event in the port. After `erase 'nl/*'` of the container, the pallet keeps it, and gets its later hold.

**Cause.** The port gets no tombstone, since no event matches there. One would end no link either: `HistoryReducer.EraseKey` ignores a key without events.

**Not attempted.** A fix needs both changes. `Client.Erase` and every proposal already name keys without events, and their checks have passed because such targets change nothing.
Giving them an effect would take stored contents out of their holds at the upgrade, in silence. It would need a tombstone that is marked as ending links, which is a new feature level.

**Test.** `TestErasedContainerHasNoContentInAShardWithoutItsEvents` is an expected failure.
