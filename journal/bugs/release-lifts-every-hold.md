# One release lifted another authority's hold

**Found by** an independent model-run test of the custody view.

**Symptom.** Two authorities held a container and one released it. No hold was shown.

**Cause.** A row had one hold.

**Fix.** Holds have names, which are part of the event type.

**Tests.** `TestNamedHoldsAreIndependent`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
