# `compact` did not read the registry's chunks

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one flipped bit in the registry's chunk, `compact 'nl/*'` and `status --check` passed, and the store restored nothing.

**Cause.** For the registry, `compact` only called `StoreRecords`, which trusted the listed names.

**Fix.** For the registry, that call first reads every chunk and replaces the damaged ones. `compact nl/_registry` makes it too.
The first fix kept the call's limit of 10 s. A second independent model-run test showed that `compact` then never ended on a slow store, so only the caller bounds that read.

**Tests.** `TestCompactReplacesADamagedChunkOfTheRegistry` and `TestCompactReadsTheRegistryFromASlowStore`.

**Cost.** One replica reads the stored registry in each such `compact`.
