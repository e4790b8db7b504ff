# A key without the release type lifted a hold

**Found by** an independent model-run test of limited grants.

**Symptom.** A scanner withdrew a hold by an `errorDeclaration` in a `gate_in` event. A `delivered` event removed it after a day.

**Cause.** Holds depended on payloads, and expiry only on the last type.

**Fix.** Holds depend only on type and position, and a row with one does not expire.

**Tests.** `TestOnlyReleaseTypeEndsHold`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
