# Two new replicas never finished their backfills after adopting a damaged object

**Found by** seed 8 of `TestRandomFaultsLoseNothingAndEraseEverywhere`, in about 1 of 70 runs.

**Symptom.** After the faults had ended, two of three replicas failed each backfill on one damaged object, although the third had the segment and had uploaded a successor. Nothing was confirmed, evicted or erased again.

**Cause.** A backfill's prefix has no archiver. A read moved its reference to a successor only if the object was missing. The damaged object stayed in the store, because its deletion needs a majority, and the two prefixes named it to each other.
A backfill that met the damage while it indexed or pinned records also told no peer, so only a scrub would have replaced the object.

**Fix.** A read moves to a successor after any damage. A backfill that fails on a damaged object reports it to the peers.

**Test.** `TestTwoNewReplicasFinishTheirBackfillsAfterAdoptingADamagedObject`. The simulation now draws the nonces of object names from its seed, which made seed 8 repeat exactly. Pebble's crash images still depend on the order of a map.

**Cost.** One listing after a damaged read.
