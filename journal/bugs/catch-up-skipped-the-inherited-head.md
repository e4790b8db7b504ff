# A catch-up that skipped records did not check an inherited head

**Found by** an independent model-run review of imports. It needs a faulty leader, and only unit tests show it.

**Symptom.** A follower could open a port under a head that the country's shard did not sign, if its leader called the port's first records evicted.

**Cause.** The check was part of storing fetched records. A catch-up that skips verifies records without storing them.

**Fix.** `CatchUp.CheckSkipped` applies the check to those records too. `TestCatchUpChecksTheRecordsThatItSkips` shows it. It costs nothing measurable: a port has one such head for each import.

**An invented checkpoint.** The records before a peer's checkpoint are not read until the backfill, and only the leader had stated the root. In any shard, it could so supply a state with invented grants.
Before it skips, a replica now asks the others for their majority-signed heads. If one besides the leader has any, a head must include the checkpoint's record; otherwise the replica replays everything.
`TestCatchUpRefusesAnInventedCheckpoint` and `TestCatchUpSkipsToACheckpointThatAnySignedHeadIncludes` show it.

| Option | Why not |
|---|---|
| Always require a signed head | The sole survivor of a recovery may have none until a new replica signs, and may lack the records to replay. Nodes of earlier releases send none. |
| Another replica confirms the target | One that lags, as on a full disk, could confirm nothing, and ignoring it would let the leader invent a checkpoint just beyond it. |

**Cost.** The new peer call `FetchHead` and one proof for each skip, and 2 s if the leader or all other replicas are silent. After a recovery whose survivor has no head, a peer with an old disk makes a new replica replay the whole history, which can need the object store.

**A slow follower** counted as having no head after 2 s, and the leader's own head was then discarded. Now a follower counts as having none only once it has answered so, or the failure detector calls it dead.
While a live one has not answered, the leader's signed head must include the checkpoint. Without any head the replica waits up to 30 s, and then fails that attempt, which `status` reports.
`TestFetchSignedHeadsReturnsValidHeadsOnceAFollowerHasOne` and `TestCatchUpSkipsNothingWhileTheSignedHeadsAreUnknown` show it. The cost: a node that sends pings and no answers stops a catch-up from a leader without a head, until that node is stopped.

**An attempt that was not kept.** A build that never skipped without a head passed the tests of restores and recoveries in `test/archive` and `internal/server/node`, but a trace of the recovery tests showed two clusters
replaying all of their 65,000 records, because no replica had sent a head. A recovered shard would so stay down until a second replica had read its whole history, and for good if the survivor lacked a part of it.
An exception for recoveries does not help: no operator signs an epoch, so a faulty leader can claim one.

**No fix for the rest.** If no replica but the faulty leader sends a head, all that the lagging one receives is what an honest survivor of a recovery sends. That takes a majority of faulty, dead, empty or earlier replicas.
`TestCatchUpRefusesAnInventedCheckpointOfItsOnlyPeer` is the expected failure.
