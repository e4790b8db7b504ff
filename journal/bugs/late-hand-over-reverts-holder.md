# A late or repeated hand-over restored an earlier holder

**Found by** an independent model-run test of the custody view.

**Symptom.** A hand-over of 5 January, uploaded after one of 7 January, decided the holder. An error declaration withdrew one of two copies.

**Cause.** The state followed the order and number of deliveries.

**Fix.** A row is a set of facts in the order of their event times.

**Tests.** `TestHolderFollowsEventTime`, `TestErrorDeclarationWithdrawsEveryDelivery`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
