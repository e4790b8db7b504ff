# A correction of an event's business transactions was ignored

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** An event without EPCs or an `eventID` was withdrawn and repeated with fewer bills of lading. All bills but the first then had no holder.
- **Cause:** Each bill's copy lists only that bill, and `objectsHash` did not cover the others, so the correction had the withdrawn fingerprint.
- **Fix:** A copy's `objectsHash` also makes up for the removed transactions, so each copy has the whole event's fingerprint.
- **Test:** `TestCopiesForBusinessTransactionsHaveTheFingerprintOfTheWholeEvent`.
- **Cost:** The copies differ from those of earlier versions, which caused [another bug](withdrawn-transaction-returned.md).
