# Two of four replicas issued receipts

**Found by.** An independent model-run test of replication.

**Symptom.** One of four nodes rejoined with an empty disk and died, and a second died. Appends were still saved.

**Cause.** The quorum rule asked for more nodes than a minority. Half of an even set passed it, so three voters of four got no
placeholder.

**Fix.** Every quorum must span as many nodes as a majority of the set.

**Tests.** `TestHalfOfAnEvenSetIssuesNoReceipt`.

**Cost.** While one of four replicas rejoins, commits need the other three.
