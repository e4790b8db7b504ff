# A key that normalization made too long failed other appends

**Found by** an independent model-run test of the clients.

**Symptom.** The proxy answered 503 for a GS1 URN whose Digital Link exceeds 1,024 bytes. `append` with an outbox dropped the valid lines before such a key, and exited with 3.

**Cause.** Both validated the key before normalization. `Enqueue` then refused the whole batch.

**Fix.** Both validate the normalized entry, and refuse only that.

**Test.** `TestKeyThatNormalizationMakesTooLongIsRefused`.

**Cost.** `append` with an outbox normalizes each key once more.
