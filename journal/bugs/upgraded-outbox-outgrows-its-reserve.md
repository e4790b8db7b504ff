# Former signatures outgrow the reserve of an upgraded outbox

**Found by** an independent model-run test of [the larger reserve](former-signatures-outgrew-the-outbox-reserve.md), whose change caused it.

**Symptom.** 6ee425e9 queued 1,500 or more lines with integer IDs or none. On a full disk, their interrupted upload could not be signed again until space was freed. The queue then ended complete and in order, after a port's opening with a false warning of a restore.

**Cause.** Ascending IDs leave the pages of the former signatures half empty, at about 490 bytes for each entry. That release reserved 256, and only `Enqueue` grows a reserve.

**Open.** Full pages fail for random IDs, and bbolt takes one fill factor for a whole transaction. Choosing it by the order of the IDs was not tried.

**Test.** `TestFormerSignaturesWithAscendingIDsFitInTheReserveOfVersion2` is the expected failure. It compares the pages' size with that reserve, and fills no disk.
