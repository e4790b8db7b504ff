# The proxy queued a request for a registry

**Found by** an independent model-run test of clients.

**Symptom.** A keyed request for `nl/_registry` got 503 with the outcome `unknown`, and stayed queued.

**Cause.** The proxy took the registry's name for a shard's, and waited for a grant in it.

**Fix.** It refuses the name with `invalid_argument`.

**Test.** `TestRequestForARegistryIsNotQueued`.

**Cost.** None.
