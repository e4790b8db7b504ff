# The quarantine kept an event beside its own tombstone

**Found by** an independent model-run test of disasters, after [logged entries went to the quarantine](accepted-gap-deleted-logged-entries.md).

**Symptom.** An event and the acknowledged erasure of its key both followed an accepted gap. The file `entries` kept the payload beyond `erasure_deadline`.

**Cause.** Only the recovered shard's tombstones were applied to that file, and the recovered shard lacks those after the gap.

**Fix.** The first erasure of each of a shard's directories in a node's quarantine also applies the tombstones of that node's `entries` files.

**Test.** `TestAcceptedGapAppliesTheTombstonesOfTheWriteAheadLogsToTheQuarantine`.

**Cost.** Those files are read once for each directory.
