# The quarantine kept an event beside its own tombstone

**Found by** an independent model-run test of disasters, after [logged entries went to the quarantine](accepted-gap-deleted-logged-entries.md).

**Symptom.** An event and the acknowledged erasure of its key both followed an accepted gap. The file `entries` kept the payload beyond `erasure_deadline`.

**Cause.** Only the recovered shard's tombstones were applied to that file, and the recovered shard lacks those after the gap.

**Tried, and undone.** The first erasure pass also applied the tombstones in the `entries` files. That [erased events whose tombstone was refused](refused-tombstone-erased-the-quarantine.md), which is worse.

**Still open.** A logged tombstone has no verdict, and its condition is not stored. Nor can a recovery compute the verdict: the gap may hold a revocation of the eraser's grant, or an event that fails the condition.
Two histories that differ only in that entry leave the same logged entries, and the tombstone is accepted in one and refused in the other. So any rule on today's logs either keeps erased content or erases the only copy of a kept event.
A fix must sync each tombstone's verdict before its receipt, in a new format of the write-ahead log, or ask the operator. That was not tried.
`status` and `compact` name the directory, and a second `erase` of the key reaches it.

**Test.** `TestAcceptedGapAppliesTheTombstonesOfTheWriteAheadLogsToTheQuarantine`, an expected failure.
