# Erasing an unpacking gave the child to the container's later holder

- **Found by:** an independent model-run test of the custody view.
- **Symptom:** After the erasure of one unpacking event, `get` and `holdings` named a party that never had the child. Erasing a repacking did the same.
- **Cause:** An erased event left no fact in its row, so the link that it had ended was open again.
- **Fix:** A row keeps the log time of its latest erased event. A link that started before it, and that no `DELETE` of the child ends, may have ended at any time.
  The resolver searches with both extremes, and names a holder only if they agree. Holds still pass through the link.
  The erasure of a whole key in another shard leaves no row, so a query of several shards reads the linked keys' histories there.
  That includes the packing's own shard if only a repetition elsewhere keeps the link, a case that a model-run review of the fix found.
- **Why any type counts:** The type of an EPCIS event is its `bizStep`, and a `DELETE` can have any. An erased inspection and an erased unpacking during an inspection
  leave equal stubs, so a view that names the container's holder for the first names a wrong party for the second. Only the types of holds and releases are exempt.
- **Tests:** `TestErasedUnpackingDoesNotGiveChildToLaterHolderOfContainer`, `TestErasedEndOfLinkMakesHolderUnknownAndKeepsHolds`,
  `TestErasureKeepsHolderThatItCannotHaveChanged`, the script `erased_unpacking.txtar`, and the model of `TestTailingReplayingAndRestoredViewsMatchModel`.
- **Cost:** Version 3 of the view, and 35 bytes in a row with an erased event. Erasing an event that unpacked nothing also makes inherited holders unknown, until an `OBSERVE` or `DELETE` names the child.
  With several shards, an inherited holder needs those histories, and so a majority of each shard, whatever its age.
  On a loaded machine, `holdings` of 80,000 packed keys in 3 shards took 22.6 s against 3.3 s with e21c547, and of 50,000 in 5 shards 20 to 26 s against 2.4 s.
