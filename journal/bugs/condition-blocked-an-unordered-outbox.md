# A condition that could not be checked blocked an unordered outbox

**Found by** an independent model-run test of clients.

**Symptom.** While the country's shard had no majority, or the object store was down, one signed entry with a condition kept all later keyed requests of the proxy from being saved.

**Cause.** Signed entries share a session, so none could pass the first.

**Fix.** After half the Client's timeout, an unordered outbox takes the entry's sequence number with a filler, signs the others again, and sets the entry aside for one timeout. If an earlier attempt has saved it, it gets that receipt. A Writer and an ordered outbox promise their order, and still wait.

**Test.** `TestUnorderedUploadPassesConditionsThatAPortCannotResolve`, `TestUnorderedUploadPassesAConditionThatTheShardCannotCheck`, `TestConditionThatAnEarlierAttemptSavedIsNotPostponed`.

**Cost.** Each attempt delays the later entries by half a timeout, and can add an empty entry to the log.
