# The proxy refused reads when both of its cursors were evicted

**Found by** a model's review of the proxy's cursors.

**Symptom.** While the object store was down, every read of such a shard failed.

**Cause.** Each read has to be recorded behind a cursor that is on the current chain, and a shard had only two.

**Fix.** If the primary cursor and the highest fallback cannot be checked while a majority answers, the read is recorded in a further file. A read that resumes from a bare position checks all of them, so it still needs the store.

**Test.** `TestReadBeginsWhileBothCursorsAreEvicted`.

**Cost.** One small file for each such outage, and one more check for each read from a bare position.
