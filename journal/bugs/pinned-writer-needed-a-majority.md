# A pinned Writer needed to reach a majority

**Found by** an independent model-run test of the fix for [a reused grant position](grant-position-was-reused-after-a-restore.md), which caused it. No release has it.

**Symptom.** `append` with a pinned key timed out if it reached only one of three healthy replicas.

**Cause.** The check of the pins before a session's first entry asked a majority, even if the grant was accepted.

**Fix.** It asks one replica, as the selection of the grant does. Only the answer that the pins reject the grant needs a majority, since the entry is then signed again. An outbox's resent batch uses the same check.

**Test.** `TestPinnedWriterSavesThroughTheOnlyReachableReplica`.

**Cost.** After a restore, one malicious replica can hide that the position has another grant of the key. A rejection takes one more round trip.
