# `holder` was missed beside `type` and `eventTime`

**Found by** an independent model-run test of the custody view.

**Symptom.** Such a payload handed the shipment to nobody.

**Cause.** The view chose a parser by substrings.

**Fix.** It validates the payload and reads its members as JSON.

**Tests.** `TestHolderMemberIsReadAsJSON`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
