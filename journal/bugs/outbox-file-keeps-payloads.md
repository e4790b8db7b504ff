# An outbox file keeps erased payloads

**Found by** independent model-run tests of writers and of upgrades.

**Symptom.** After an upload on a nearly full disk, 120 of 2,000 saved payloads stayed in the file. An upgraded proxy kept the payload of a request that c66c6c60ddc0 had refused.

**Cause.** A failed commit writes pages beyond bbolt's high-water mark, where the overwrite stopped. Payloads were dropped only at the moment of a refusal.

**Fix.** The overwrite continues to the end of the file. Pruning, which `append` runs each time and the proxy a second after its start, removes the payloads of all refused entries.

**Tests.** `TestOutboxOverwritesThePagesOfAFailedCommit` and `TestPruningRemovesThePayloadsOfEarlierRefusals`.

**Cost.** Each overwrite also reads the unused end of the file. A line that c66c6c60ddc0 refused is no longer recognized by its content after a corrected line, and is then a new line.
