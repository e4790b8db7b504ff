# `holdings` timed out at every retry

**Found by** an independent model-run test of clients and views.

**Symptom.** After 3,000 expired keys with events in large entries returned, up to five calls in a row failed on a healthy shard.

**Cause.** One round of history reads took longer than the query's deadline, which discarded it.

**Fix.** The round continues after the deadline, and the retry gets its result or its error.

**Tests.** `TestRetriedHoldingsFinishRoundThatExceedsEveryDeadline`.

**Cost.** Without a majority, `holdings` can fail after the view's timeout instead of a shorter one of its own.
