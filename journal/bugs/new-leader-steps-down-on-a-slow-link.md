# A majority with a round trip above 1 s keeps no new leader

**Found by** an independent model-run test of elections. 9733fbdfae7e has it too. **It is open.**

**Symptom.** The link between two followers had 0.65 s each way, without loss, and the leader was paused. No entry got a receipt in 60 s, and the term rose to 34.
With 0.3 s each way, the first receipt took 3 s. An established leader keeps saving over the slower link.

**Cause.** Raft's CheckQuorum ends a leader that has heard from no majority for `checkQuorumHeartbeats`, 20 heartbeats of 50 ms. A new leader's first acknowledgement
needs a round trip, and that limit has no backoff. `handleNewLeader` also resets `termCount` at each win, so the next election repeats the timeouts that were too short.

**Direction of a fix.** Delay a leader's first quorum check by the round trip that the Monitor has measured, and reset the election's backoff only once an entry of the new term commits.
An isolated leader must still step down quickly (`TestIsolatedLeaderAnswersUnknownAndThenRefuses`). It was not attempted, since no time was left to repeat the fault tests after a change of election timing.

**Test.** `TestMajorityWithALongRoundTripElectsALeaderThatStays` is expected to fail. It runs in virtual time, with the shorter delay as its control.
