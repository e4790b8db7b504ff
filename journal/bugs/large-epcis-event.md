# A large EPCIS event was saved without its first key

**Found by** independent model-run tests of views and imports.

**Symptom.** An event with 25,000 EPCs was saved for all keys but the first, whose payload is the only whole copy.

**Cause.** That payload exceeded an entry, and the check of a document did not cover an entry's limits.

**Fix.** Such a payload omits the elements that the other keys' payloads have. It keeps the first of each list, because a `DELETE` without
children empties its parent. `ReadDocument` refuses a document if any log event still exceeds a limit.

**Tests.** `TestEventLargerThanEntryIsMappedCompletely`, `TestDocumentWithUnstorableEventIsRefused`.

**Cost.** Each event is mapped twice. Outbox IDs are unchanged.
