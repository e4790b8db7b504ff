# Followers ignored a slow leader that had no successor

**Found by** an independent model-run test of replication, on real processes.

**Symptom.** One follower of three had a stalled disk, and the leader's links gained 150 ms. The leader and the other follower
were a current and connected majority, but the shard issued no receipt for 104 s, and its term rose to 29. In the simulation, a
wiped follower, or one with a slow disk, had the same effect.

**Causes.**

1. A follower ignored a slow leader whenever pings showed a live majority of other nodes. Pings do not show whether those nodes can
   vote. The follower also ignored a leader that had just won a new term with its vote.
2. The test of that fix showed a second loop. A slow leader tries to transfer its leadership, and resumed its proposals after 300 ms.
   With a round trip of 300 ms the successor then campaigned with a shorter log, and lost. The leader won again, had forgotten its
   retry delay with its role, and transferred again before it had committed anything.

**Fix.** A follower ignores a slow leader for at most 500 ms. If that leader still leads then, or wins a later term while it is slow,
the follower keeps it for 32 s. The retry delay of a transfer now outlasts the term, and each transfer that elects no other leader
doubles it and the transfer's timeout, up to eight times.

Leaving nodes with a stalled log out of the verdict was not chosen: it covers one of several reasons why a node cannot vote.

**Tests.** `TestSlowLeaderWithoutASuccessorKeepsIssuingReceipts` got no receipt for 90 s in four of its five cases before the fix, and had a gap
of 12 s with only the first half. `TestSlowLeaderIsReplacedOnceASuccessorCanWin` shows that the rule still works.

**Cost.** A slow leader whose replacement failed can stay for 32 s after a successor has become possible. Each further attempt pauses
the shard for 500 ms. A transfer that keeps failing pauses proposals for up to 2.4 s in every 10.4 s, where it was 0.3 s in 1.3 s. No format changes.
