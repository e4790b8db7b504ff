# The outbox gained buckets without a new version

**Found by** an independent model-run test of outboxes.

**Symptom.** 6ee425e9 opened an outbox with a kept repeat, and its upload succeeded without that line.

**Cause.** The buckets of repeats and former signatures were added under version 2.

**Fix.** The outbox has version 3. Opening one of version 1 or 2 moves its queue in one transaction.

**Tests.** `TestLevel3ReleaseRefusesNewFormats`, `TestOutboxOfAnEarlierVersionKeepsItsQueueAndOrder`.

**Cost.** No earlier program opens an outbox that this one has used.
