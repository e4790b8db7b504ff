# A slow leader of five replicas kept its leadership

**Found by** an independent model-run test on real processes.

**Symptom.** One follower of five was stopped for half of the time, and the leader for four fifths, 100 to 200 ms at a time. The leader stayed for 14 s, with an ack p50 of 220 to 310 ms.
`left_out` was 1 on up to all five nodes. In the simulation, a leader whose links took 150 ms left out three or four fast followers even without a slow one.
That cost up to three elections, and in one of three seeds with a slow follower the leader still led after 20 s.

**Cause.** A round trip is equal at both ends of a link, and each link was compared with the fastest majority without the judged node. With three replicas that majority contains the observer.
With five it need not, so the slow leader found every follower slow. A follower whose link to the leader is slow and late is left out and declines leadership, which left no successor.

**Fix.** A link is compared with the delay within which its own observer reaches a majority without the judged node. With three replicas that is the same value.

**Test.** `TestLateLeaderOfFiveLeavesOutNoFastFollower`. In the simulation the leader is now replaced after 0.5 s, or 1.0 beside a slow follower, by one election. On real processes it took 1.9 s.
