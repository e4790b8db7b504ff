# A declaration withdraws the correction of a hand-over with a custom type

- **Found by:** an independent model-run test of 7b1b05a, which caused it.
- **Symptom:** A payload with a `holder`, `"type":"HandOver"` and no `eventID` was withdrawn, and corrected in another member. `get` named the previous holder. Version 3 of the view names the correction's.
- **Cause:** Such a payload's fingerprint covers only its time and holder, and its `errorDeclaration` still applies.
- **Still open:** No fix was attempted. The correction looks like a repeat with another attempt number, so hashing all members [makes repeats count](type-member-made-a-repeat-count.md). Ignoring the declaration revives withdrawn hand-overs. A fix needs separate fingerprints for repeats and withdrawals.
- **Test:** `TestDeclarationOfAnUnknownTypeKeepsItsCorrection` is expected to fail.
