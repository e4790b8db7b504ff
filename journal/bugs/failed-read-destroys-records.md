# A failed read destroyed intact records

**Found by** an independent model-run test of storage.

**Symptom.** One `EIO` during compaction replaced 493 records by zeros, and `compact` exited with 0. One at a start made an intact replica count as empty.

**Cause.** Reads turned `EIO` into zeros, which failed their checksums like corruption. Rewrites copied the zeros, and a start salvaged the shard.

**Fix.** `EIO` is a `ReadError`, which leads to a repair from a peer and to nothing else. A read is repeated with fewer records, so a bad sector affects only
those in it. A rewrite, for compaction, repair or a backup, fails at a slot that it has not read; a repair replaces all such slots of a segment together.

**Tests.** `TestFailedReadsDuringCompactionAndRepairDestroyNoRecord`, `TestOnlyTheRecordsInBadSectorsAreReplaced`, `TestFailedReadAtTheStartIsNoCorruptionAndChangesNoFile`.

**Cost.** A repair reads its segment once more. A node does not start while a `state` file is unreadable.
