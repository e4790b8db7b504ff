# The EPCIS fingerprint merges different events, and splits equal ones

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A declaration without an `eventID` withdrew its own correction, or missed a respelled original. `get` named the wrong holder.
- **Cause:** `epcis/fingerprint.go` normalizes every string as an identifier, and hashes numbers as float64. It normalizes neither transaction types nor sensor times.
- **Fix:** None.
- **Test:** `TestErrorDeclarationMatchesOnlyItsOriginal`, an expected failure.
- **Cost:** None.
