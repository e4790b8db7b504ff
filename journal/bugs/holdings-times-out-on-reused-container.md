# One reused container made `holdings` of an unrelated party time out

**Found by** an independent model-run review of the custody view.

**Symptom.** With a container of 2,000 trips of 20 items that was scanned once a second, 6 of 6 calls failed after 10 s.

**Cause.** Its former children are confirmed 256 at a time. Once the container had an event after the page's position, the cache did not apply, and each batch read its whole history. Each child also scanned all of the container's facts several times.

**Fix.** The batches of a page share the histories that they have read, and the children of a batch share the parent's decoded facts.

**Tests.** `TestHoldingsReadHistoryOfChangedContainerOnce` counts the reads. No test covers the scans.

**Cost.** A query keeps those containers' histories until it ends.

## Many reused containers

An independent model-run test with 1,000 containers of 100 trips made `holdings` of a party with one key time out again. A row that had dropped facts was listed for every party.

**Fix.** A row keeps a 12-bit hash of each party of its dropped hand-overs, and is listed under those. The call now takes 0.1 s (`TestHoldingsReadNoHistoryOfReusedContainerThatPartyNeverHeld`).

**Cost.** 35 bytes in such a row and 2 for each party, in version 3 of the view.

**Still open.** A party that has held all of those containers visits their 300,000 former children, and times out (`TestRetriedHoldingsFinishDespiteSlowHistoryOfReusedContainer`). A row that has dropped a packing is still listed for every party.
