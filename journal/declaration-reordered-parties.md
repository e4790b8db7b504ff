# A declaration that reordered two possessing parties was ignored

- **Found by:** an independent model-run test of the clients.
- **Symptom:** An event without an `eventID` named its party twice, and its declaration had that list reversed. `get` kept the withdrawn holder.
- **Cause:** The fingerprint covered the holder, which is the first of the list.
- **Fix:** Without an `eventID`, it covers only the unordered list.
- **Test:** `TestFingerprintIgnoresOnlySpelling`.
- **Cost:** It is part of version 4 of the view. A correction of only that order needs an `eventID`.
