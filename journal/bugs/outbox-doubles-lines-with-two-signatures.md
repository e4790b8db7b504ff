# An outbox doubled a line that was unanswered in two histories

**Found by** an independent model-run test of outboxes.

**Symptom.** An upload was killed, an earlier backup was restored, and the next upload was killed too. After the restore of the first history, the repeat doubled the lines.

**Cause.** Resending is the only test of whether the shard has a signature, and it can append. The second signature starts an unused stream, so the first history saves it before the first signature is tried.

A second cause was that a full disk made the outbox drop the signature of an unanswered entry, to save space.

**Fix.** Before it sends or signs an entry, the upload checks all its former signatures, and submits one only if that cannot append: its sequence number is used, or its key does not hold the grant.
The answer is the original receipt or a refusal, which a majority confirms. A signature whose number is unused is not in that history. Former signatures are no longer resent to append.
A saved record keeps its signature in place of its events, which needs no space. For one that is signed again, the reserve has room.

**Tests.** `TestEntryThatIsUnansweredInTwoHistoriesIsSavedOnce` and `TestUnansweredEntryIsSavedOnceAfterAFullDiskHasUsedTheReserve` were expected failures. `TestInterruptedUploadIsSignedAgainOnAFullDisk` covers the reserve.

**Cost.** One query for each batch with former signatures, and twice each queued ID in the reserve. On a full disk, an upload that has no room for a signature stops instead of dropping it, as with a queue of 9733fbdfae7e whose interrupted batch must be signed again.
