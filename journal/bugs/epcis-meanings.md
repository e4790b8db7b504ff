# EPCIS events had other meanings than the standard's

**Found by** an independent model-run test of GS1's vocabulary and schema.

**Symptom.** `holding` opened a customs hold, a `DELETE` ended a link of another type or parent, and narrowed transformations failed the schema.
Erasing an event's second key left its content under the first, without a notice.

**Cause.** A step was mapped to a hold, a child had one untyped link, and narrowing and `erase` each considered one key alone.

**Fix.** Links have a type and a parent, a narrowed transformation has a `transformationID`, and `erase` names each key with a copy.

**Tests.** `TestHoldingStepIsNoCustomsHold`, `TestAggregationAndAssociationEndSeparately`, `TestDeleteFromOtherParentDoesNotUnpack`, `TestNarrowedTransformationsShareATransformationID`, `erase_targets.txtar`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
