# Polling `holdings` starved a view's tail

**Found by** an independent model-run test of views under load.

**Symptom.** Two clients slowed a view to 330 events/s, and fresh reads were refused.

**Cause.** A listing held the shard's read lock from start to end.

**Fix.** It releases the lock after every 256 rows, and revisits the rows that changed.

**Tests.** `TestHoldingsPageIsExactDespiteEntriesBetweenSteps`.

**Cost.** A running scan buffers the changed keys.
