# `restore` and `recover` resumed an abandoned history

**Found by** independent model-run tests of restores and of recoveries over time.

**Symptom.** Both commands exited with 0 in three cases. After a reversed handover, `restore --from-store` took the mistaken copy's history and dropped the owner's later receipts.
`recover` continued production with that copy's event and tombstone. And a backup that an earlier restore had abandoned resumed, although the store held 100 receipts of a later epoch.

**Cause.** Each command had its own choice, and both took the highest epoch. Only `restore` read the owner, and only to refuse a higher one.
`recover` saw only the stored records that continue the node's own, so a history that forks earlier was no evidence.

**Fix.** `chooseHistory` decides for both, from the candidates, all stored histories and the owner's epoch. Only an owner writes to the store, so a stored epoch above the owner's was reversed, and one below it was replaced.
Every stored record of the owner's epoch must be kept, unless `--accept-loss-after` names the result. A tail now also ends before each epoch, so that an idle owner's history remains a candidate.

At feature level 1 nothing records which history a recovery abandoned, and a backup's own head excludes the other history whichever that was. A head therefore accepts no such loss: the operator must name the end of one.
`TestObjectsOfAnotherHistoryAreToldApartByHashes` required the opposite, and now requires the refusal.

**Tests.** `TestRestoreAndRecoveryKeepTheOwnersReceiptsOrRefuse` draws appends, restores, handovers and uploads, and checks both commands from every backup. 21 of its 40 seeds failed before.
`TestRestoreTakesTheHistoryThatHasReversedAHandover` runs the programs.

The first version replayed the last segments again after a restore from the store, at the node's background rate, because a backfill does not know its early chain hashes yet (`TestRecoveryAfterARestoreFromTheStoreReadsNoSegment`).
And a restore refused for a lost early segment if the owner had not yet deleted the start before it, although a later start led to the end of every object (`TestRestoreIgnoresAnEarlierStartThatALostSegmentFollows`).

**Cost.** Unless the objects' names show that the store has only applied records, `recover` verifies the store's histories from their last checkpoint state, as `restore` does.
A further recovery before `store take-over`, or at feature level 1 before the abandoned objects are moved away, needs `--accept-loss-after`.
