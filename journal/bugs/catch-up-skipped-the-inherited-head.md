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

**Still open.** A follower that needs over 2 s counts as having no head, and the leader's own head is then discarded. The last case of `TestFetchSignedHeadsReturnsValidHeadsOnceAFollowerHasOne` is the expected failure.
A model-run review proposed to use any valid head, and otherwise to wait for every replica or replay. By reading, that can stall an ordinary catch-up: with one of three replicas down, the leader's head cannot advance,
and if it precedes every checkpoint that the leader has, the lagging replica must replay evicted records from the object store before it votes. It was not built.

**No fix for the rest.** If no replica but the faulty leader sends a head, all that the lagging one receives is what an honest survivor of a recovery sends. That takes a majority of faulty, silent, empty or earlier replicas.
`TestCatchUpRefusesAnInventedCheckpointOfItsOnlyPeer` is the expected failure.
