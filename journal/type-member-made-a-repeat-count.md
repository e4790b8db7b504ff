# A member named `type` made a repeated JSON hand-over count again

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A hand-over with `"type":"40ft"` was repeated with another attempt number, and replaced a later holder.
- **Cause:** Any payload with a `type` and an `eventTime` got the fingerprint of an EPCIS event, which covers all members.
- **Fix:** A payload with a `holder` gets it only if its type is one of EPCIS or the URI of an extension.
- **Test:** `TestOtherMembersDistinguishOnlyEPCISHandOvers`.
- **Cost:** It is part of version 4 of the view.
