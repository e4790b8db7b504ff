# A catch-up stayed with a slow source beside a fast one

**Found by** an independent model-run test of transfers. [The fix of the deadlines](deadlines-covered-whole-transfers.md) caused it, so no release has it.

**Symptom.** An emptied node refilled 16 MB, and the link from its source fell to 20 kB/s. After 90 s it had stored nothing, although its other peer was fast.

**Cause.** `batch.Copies` changed its source only after an error. A fetch had come to fail only after a pause, and no longer after 15 s in all.
A catch-up also listed the live peers only once, and a node that has just started may have heard only from the leader. The failure had renewed that list.

**Fix.** After 15 s, `Copies` also asks the next source, without canceling the first, and stays with the one whose answer verifies first.
This covers the pages and proofs of catch-up and backfill. A catch-up also asks the replicas that have become alive since its start.

**Test.** `TestSlowCopyIsLeftOnlyForOneThatAnswersFirst` fails without the fix. `TestCatchUpAsksALatePeerOnlyOnceItIsAlive` covers the later peers.

**Cost.** If the node's own link is the bottleneck and a page takes over 15 s, parts of that page arrive once from each peer. A refill of 60 shards through 40 Mbit/s took 98 s and 484 MB, instead of 57 s and 281 MB, in one run each.

**Unchanged, by reading.** Checkpoint states, snapshot files, registry pages and a view's key histories still stay with a slow source for as long as it makes progress. So does a backfill that started with one live peer.
