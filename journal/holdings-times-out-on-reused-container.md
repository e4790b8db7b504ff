# One reused container made `holdings` of an unrelated party time out

**Found by** an independent model-run review of the custody view.

**Symptom.** With a container of 2,000 trips of 20 items that was scanned once a second, 6 of 6 calls failed after 10 s.

**Cause.** Its former children are confirmed 256 at a time. Once the container had an event after the page's position, the cache did not apply, and each batch read its whole history. Each child also scanned all of the container's facts several times.

**Fix.** The batches of a page share the histories that they have read, and the children of a batch share the parent's decoded facts.

**Tests.** `TestHoldingsReadHistoryOfChangedContainerOnce` counts the reads. No test covers the scans.

**Cost.** A query keeps those containers' histories until it ends. Its time still grows with their former children, whatever the party.
