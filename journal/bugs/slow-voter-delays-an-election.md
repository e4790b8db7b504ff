# A slow voter in the only majority delays an election by 10 to 20 syncs

**Found by** an independent model-run test of elections. 9733fbdfae7e has it too. **It is open.**

**Symptom.** One follower's syncs took 2 s, and the leader was paused. The next receipt took 23 to 44 s, or 66 to 70 s with syncs of 3 s.
With the other follower paused instead, which needs no election, it took 3 s.

**Cause.** The timeout of `postponeCampaign` starts at 250 ms and doubles only every second term. A voter syncs before it answers, and each new term queues another sync,
so its vote is for an earlier term until the timeout has outgrown that queue.

**Direction of a fix.** Add the round trip and the reported disk delay of the fastest majority to the candidate's timeout. A stalled disk that the majority does not need must not
lengthen it (`TestReceiptsResumeQuicklyAfterLeaderFault`). It was not attempted, since no time was left to repeat the fault tests after a change of election timing.

**Test.** `TestElectionTakesFewSyncsOfASlowVoter` is expected to fail. It runs in virtual time, allows 6 syncs, and requires a receipt within 60.
