# A test's choice of kernels raced with a table build

**Found by** the race detector in CI, and traced by a model-run review of the tests.

**Symptom.** `TestAVX2KernelsPassTheSameTests` failed now and then. `go test -race -count=30 -run '^TestKeysWithFewUses' ./internal/crypto/simd` always did.

**Cause.** The 4,096th group of signatures starts a goroutine that builds the base point's table and reads `usesIFMA`. `selectAVX2` wrote that variable
without waiting for it. The product sets it only at initialization, so no verdict was affected.

**Fix.** The test's setter waits for a build that has started.

**Test.** The command above. **Cost.** None.
