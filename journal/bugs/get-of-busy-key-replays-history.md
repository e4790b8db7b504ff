# `get` of a busy key in a port replayed its history

- **Found by:** an independent model-run review of 6e45db3, which caused it.
- **Symptom:** For a key with rows in a port and its country's shard, an event during `get` made it fail while the object store was down, or time out after 670,000 events.
- **Cause:** The condition came from a second read at the answer's position, for which a view needs the history of a row that has changed since.
- **Fix:** The condition comes from the rows of the answer.
- **Test:** `TestConditionOfAnAnswerNeedsNoViewAndOmitsLaterEvents`.
