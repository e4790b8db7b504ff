# An outbox called a live grant rotated

**Found by** an independent model-run test of key replacements.

**Symptom.** An upload was interrupted, its key was replaced by one with its own grant, and the port opened. The upload then stopped as documented, but said that the former grant had been rotated. Revoking it, as the message says, worked.

**Cause.** `fenceMovedEntry` reported the right cause, with the code `wrong_key`. The upload took that code for the shard's refusal of the entry, and replaced the message by that of `fenceSequence`.

**Fix.** It calls `fenceSequence` only after a refusal.

**Test.** `TestOtherKeyUploadsAnEntryThatWasSignedForTheCountryShard` now checks the cause in the message.

**Cost.** None. The [stop itself](other-key-could-not-upload-a-moved-entry.md) keeps the entry from being saved twice.
