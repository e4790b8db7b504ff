# A correction of an event's business transactions was ignored

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** An event without EPCs or an `eventID` was withdrawn and repeated with fewer bills of lading. All bills but the first then had no holder.
- **Cause:** Each bill's copy lists only that bill, and `objectsHash` did not cover the others, so the correction had the withdrawn fingerprint.
- **Two attempts, both undone:** ed9c91a gave each copy the whole event's fingerprint, so new copies no longer matched stored ones, and a withdrawn event counted again.
  11a06b9 matched those on half of the fingerprint. A model-run review then showed three more wrong answers, one from the upgrade alone.
- **Fix, within one document:** `ReadDocument` refuses a hand-over that another event's declaration would withdraw, and asks for an `eventID` (`TestCorrectionThatItsDeclarationWouldWithdrawIsRefused`).
  No stored event changes its meaning. It costs one more scan of each event.
- **Still open, across documents:** A stored declaration's copy does not name the other transactions, so its row cannot tell a correction from a repeat of the withdrawn event.
  `TestCorrectionOfBusinessTransactionsChangesEachCopysFingerprint` is expected to fail.
