# A catch-up that skipped records did not check an inherited head

**Found by** an independent model-run review of imports. It needs a faulty leader, and only unit tests show it.

**Symptom.** A follower could open a port under a head that the country's shard did not sign, if its leader called the port's first records evicted.

**Cause.** The check was part of storing fetched records. A catch-up that skips verifies records without storing them.

**Fix.** `CatchUp.CheckSkipped` applies the check to those records too. `TestCatchUpChecksTheRecordsThatItSkips` shows it. It costs nothing measurable: a port has one such head for each import.

**Still open.** The records before a peer's checkpoint are not read until the backfill, and only the leader has stated the root. In any shard, it can so supply a state with invented grants.
Fetching the import's start would not help, since the leader could put a true start before an invented checkpoint. A fix must require a head that a majority has signed at or after the checkpoint, or another replica's confirmation.
That can cost a vote while the object store is down, and has not been tried. `TestCatchUpRefusesAnInventedCheckpoint` is the expected failure.
