# An outbox calls a live grant rotated (open)

**Found by** an independent model-run test of key replacements.

**Symptom.** An upload was interrupted, its key was replaced by one with its own grant, and the port opened. The upload then stopped as documented, but said that the former grant had been rotated. Revoking it, as the message says, works.

**Cause.** `fenceSequence` takes any grant that the present key does not hold for a rotated one.

No fix was tried, and it has no test.
