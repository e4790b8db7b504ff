# `compact` did not read the registry's chunks

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one flipped bit in the registry's chunk, `compact 'nl/*'` and `status --check` passed, and the store restored nothing.

**Cause.** For the registry, `compact` only called `StoreRecords`, which trusted the listed names.

**Fix.** For the registry, that call first reads every chunk and replaces the damaged ones. `compact nl/_registry` makes it too.

**Test.** `TestCompactReplacesADamagedChunkOfTheRegistry`.

**Cost.** One replica reads the stored registry in each such `compact`.
