# A declaration that reordered two possessing parties is ignored

- **Found by:** an independent model-run test of the clients.
- **Symptom:** An event without an `eventID` named its party twice, and its declaration had that list reversed. `get` kept the withdrawn holder.
- **Cause:** The fingerprint covered the holder, which is the first of the list.
- **One attempt, undone:** 7b1b05a hashed only the unordered list. A model-run review showed that a declaration then also withdrew a correction that changes the holder by that order, in stored events too.
- **Test:** `TestOrderOfPossessingPartiesChangesNoFingerprint` is expected to fail.
