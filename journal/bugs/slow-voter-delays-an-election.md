# A slow voter in the only majority delays an election by 10 to 20 syncs

**Found by** an independent model-run test of elections. 9733fbdfae7e has it too.

**Symptom.** One follower's syncs took 2 s, and the leader was paused. The next receipt took 23 to 44 s, or 66 to 70 s with syncs of 3 s.
With the other follower paused instead, which needs no election, it took 3 s.

**Cause.** The timeout of `postponeCampaign` starts at 250 ms and doubles only every second term. A voter syncs before it answers, and each new term queues another sync,
so its vote is for an earlier term until the timeout has outgrown that queue.

**Fix.** A vote that arrives after its timeout shows how long that voter needs, so the next term waits twice that much longer, up to 8 s. A candidate whose own sync is slow counts its timeout from that sync.
Pings could have carried each disk's delay instead, but that needs a new field, and a stalled disk that no majority needs would have to be left out.

**Test.** `TestElectionTakesFewSyncsOfASlowVoter` was the expected failure. It allows 6 syncs of either voter, and 12 if both are slow.

**Cost.** After a late vote, one failed term lasts up to 8 s longer.
