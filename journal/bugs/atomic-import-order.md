# An atomic import gave wrong holders and holds

**Found by** an independent model-run test of the custody view.

**Symptom.** With `--atomic`, an unpacked shipment followed its container's later hand-over and hold.

**Cause.** Events were ordered by position alone, so those of one entry tied.

**Fix.** The order includes the event's index.

**Tests.** `TestEventsOfOneEntryAreOrderedByIndex`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
