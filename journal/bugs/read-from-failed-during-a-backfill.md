# `read --from` failed during a backfill

**Found by** an independent model-run fault campaign, on 9733fbdfae7e. c66c6c60ddc0 has it too.

**Symptom.** With one replica backfilling and one down, a read from before the first checkpoint failed with `range_unavailable`.

**Cause.** A start from the genesis needed a majority that denied having a checkpoint.

**Fix.** Such a start trusts no replica, so backfilling replicas count towards that majority if one replica with the whole history denies it.
`TestConsumerStartsBeforeTheFirstCheckpointBesideABackfillingAndAStoppedReplica` shows it.

**Cost.** None.
