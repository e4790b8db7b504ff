# The EPCIS fingerprint merged different events, and split equal ones

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A declaration without an `eventID` withdrew its own correction, or missed a respelled original. `get` named the wrong holder.
- **Cause:** `epcis/fingerprint.go` normalized every string as an identifier, and hashed numbers as float64. It normalized neither transaction types nor sensors' times and terms.
- **Fix:** `epcis/scalar_hash.go` normalizes each value by the member that holds it. A link's further parts and a large integer's digits count.
  `objectsHash` and a generated `transformationID` keep their values (`TestGeneratedMembersAreStable`), so stored copies match new ones.
- **Tests:** `TestErrorDeclarationMatchesOnlyItsOriginal`, `TestFingerprintIgnoresOnlySpelling`.
- **Cost:** Version 4 of the view. A declaration that drops a document link's query, or rounds a large integer, no longer matches its event.
- **Still open:** The link of an object, place or party counts only as its identifier, so that a declaration may name it by its URN. A correction of only its lot or query is withdrawn too.
  The stored copies for the event's other keys are byte for byte those of the original, so no view can tell them apart. A new `objectsHash` would make new declarations miss stored events,
  as [an earlier attempt](transaction-correction-ignored.md) did. `TestCorrectionOfAnObjectsLotChangesTheFingerprint` is expected to fail.
