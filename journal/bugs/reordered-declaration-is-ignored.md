# A declaration with reordered business transactions withdrew only some copies

- **Found by:** an independent model-run review of the fix for corrected lists.
- **Symptom:** An event without EPCs or an `eventID` named bills a, b and c, and its `errorDeclaration` named c, b and a. The hand-over stayed in force for a and c.
- **Cause:** The first key's copy has the whole list and the others only their own element, and the fingerprint covers that list.
- **Fix, within one document:** `ReadDocument` refuses a hand-over that its declaration would miss under a key (`TestCorrectionThatItsDeclarationWouldWithdrawIsRefused`).
- **Still open, across documents:** It needs one fingerprint for all copies. Both attempts at that, ed9c91a and 11a06b9, changed the meaning of stored events.
  `TestOrderOfBusinessTransactionsChangesNoCopysFingerprint` is expected to fail.
- **Cost:** None.
