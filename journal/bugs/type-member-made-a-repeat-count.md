# A member named `type` made a repeated JSON hand-over count again

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A hand-over with `"type":"40ft"` was repeated with another attempt number, and replaced a later holder.
- **Cause:** Any payload with a `type` and an `eventTime` got the fingerprint of an EPCIS event, which covers all members.
- **Fix:** A payload with a `holder` gets it only if its type is one of EPCIS or the URI of an extension, or it has an `eventID`. A model-run review showed that without the last case, a declaration withdrew a correction with another ID.
- **Test:** `TestOtherMembersDistinguishOnlyEPCISHandOvers`, `TestEventIDDistinguishesHandOversOfAnUnknownType`.
  The model of the property tests had the same mistake for its payloads of type `gate_in`, and now follows the documented rule.
- **Cost:** It is part of version 4 of the view. Without an `eventID`, the `errorDeclaration` of such a payload withdraws every one with its time and holder.
