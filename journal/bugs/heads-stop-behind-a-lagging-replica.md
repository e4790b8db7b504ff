# Heads stopped behind a lagging replica

**Found by.** A model-run reading of the code. A test of the collector confirmed it; it was not seen on real processes.

**Symptom.** While the only other live replica applied more than 1,024 batches behind the leader, neither published a head.

**Cause.** Each kept the newest 1,024 unpublished signatures of a node, so the two ranges had no size in common.

**Fix.** A full list thins out its older half, and still spans every unpublished size.

**Tests.** `TestHeadsFollowAReplicaThatLagsByMoreThanMaxSignedHeads`.

**Cost.** A scan of 512 entries for each signature while the list is full.
