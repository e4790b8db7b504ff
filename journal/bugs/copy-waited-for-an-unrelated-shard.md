# `shard copy-grants` failed while an unrelated shard was down

**Found by** an independent model-run test of the [fix for missed grants](copy-revived-a-missed-grant.md). No release has it.

**Symptom.** After a restart of the source's replicas, a copy between two healthy shards got `not_ready` while a third had no majority, although it had no flattened copy to issue.

**Cause.** The source listed no missed grant until it had compared its flattened copies with every shard, and a restart discards that comparison.

**Fix.** The command first asks for the list without the uncompared copies. It waits for the comparison only if the destination lacks a flattened copy or a descendant of one, before it activates such a copy, and before it settles leftover pending copies.

**Test.** `TestCopyNeedsAnUnrelatedShardOnlyForAFlattenedOriginal`.

**Cost.** The request field `omit_uncompared_copies`, which 9733fbdfae7e ignores, and a second selection where a flattened copy is copied. That still needs every shard, since any may have its original.
