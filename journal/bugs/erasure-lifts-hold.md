# Erasing a hold's payload released the shipment

**Found by** an independent model-run test of the custody view.

**Symptom.** A hold event that named a person was erased, and the container was released.

**Cause.** `Reduce` never saw an erased event.

**Fix.** It receives the permanent fields, and holds depend only on type and position.

**Tests.** `TestErasureNeitherReleasesNorReopensHold`, `TestErasedHoldStaysOpenInRunningAndRestoredViews`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
