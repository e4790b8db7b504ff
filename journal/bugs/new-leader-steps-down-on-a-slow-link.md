# A majority with a round trip above 1 s keeps no new leader

**Found by** an independent model-run test of elections. 9733fbdfae7e has it too.

**Symptom.** The link between two followers had 0.65 s each way, without loss, and the leader was paused. No entry got a receipt in 60 s, and the term rose to 34.
With 0.3 s each way, the first receipt took 3 s. An established leader keeps saving over the slower link.

**Cause.** Raft's CheckQuorum ends a leader that has heard from no majority for `checkQuorumHeartbeats`, 20 heartbeats of 50 ms. A new leader's first acknowledgement
needs a round trip, and that limit has no backoff. `handleNewLeader` also resets `termCount` at each win, so the next election repeats the timeouts that were too short.

**Fix.** The library checks the quorum after 20 heartbeats. If a majority's nodes are alive and has answered none of 10, the other 10 are 500 ms apart, or 5 s while the links to it are late.
A voter whose node reports another Raft ID does not count as alive. Without that, a leader whose followers were emptied stayed for up to 11 s, and `recover` was refused meanwhile (`TestLeaderDoesNotAwaitVotersWhoseDisksAreReplaced`).

**Test.** `TestMajorityWithALongRoundTripElectsALeaderThatStays` was the expected failure, and now also has a round trip of 4 s.

**Cost.** A leader whose peers are alive while their replicas do not answer steps down after up to 11 s instead of 2 s, or 100 s behind late links.
