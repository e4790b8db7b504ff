# A new leader removed a healthy voter

**Found by** an independent model-run test of the runbook for replacing disks, on real processes. 9733fbdfae7e has it too.

**Symptom.** A node rejoined with an empty disk while one follower could not hear it. Later the leader stopped and handed over to that follower, which removed the rejoined voter.
The shard then saved nothing while that one node was down.

**Cause.** A replica kept each node's last report for ever. The follower's was that of an earlier empty disk, so as a leader it took the present voter for a replaced one.

**Fix.** A replica discards those reports whenever it loses a leader, since that leader may have acted on later ones. A replica that still waits to join or to resign reports at least once a second.

**Test.** `TestNewLeaderKeepsAVoterThatJoinedWithoutItsKnowledge` failed before.

**Cost.** A change of leader can delay a waiting replica's addition by a second.
