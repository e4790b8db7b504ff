# A new key doubled the lines of a revoked key

**Found by** an independent model-run test of [the fix for a replaced key](replaced-key-blocked-an-outbox.md), which brought it back. 9733fbdfae7e and 6ee425e9 have it too.

**Symptom.** The uploads of a revoked key and of its successor without `read` were interrupted in two histories. After a restore of the first, 314 lines were in the log twice.

**Cause.** A signed entry skipped each former signature that the new key cannot check, and its own signature was valid in both histories.

**Fix.** It skips them only if the shard may have its own signature, whose submission then appends nothing. If that signature's sequence number is open, the former ones are sent first.
A stop was rejected, since it would also block a key replacement with two interrupted uploads and no restore.

**Test.** `TestKeyWithoutReadPermissionSavesAnEntryOfARevokedKeyOnce`. The tester's case passes.

**Cost.** One more state query for such a batch. The fix for [a live former key](new-key-doubled-a-live-keys-lines.md) has since replaced this one.
