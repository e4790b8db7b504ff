# `audit` accused an intact port after another shard was restored

**Found by** an independent model-run test of imports and backfills. No release has it.

**Symptom.** A shard was restored to before the original of a flattened copy in a port. `audit` and `export` of that port then failed with `rejected_entry` at its backfill.

**Cause.** The comparison of issuer keys took the other shards' present history for the one that the backfill had read.

**Fix.** An issuer key without an original is reported as not compared if a source shard or the registry has an epoch, as an import already was.

**Test.** `TestAuditComparesBackfilledIssuerKeysWithTheOriginals`.

**Cost.** After such a recovery, an invented issuer key gets only that warning too.
