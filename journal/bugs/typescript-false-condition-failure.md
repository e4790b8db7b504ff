# The TypeScript client reported a true condition as failed

**Found by** an independent model-run test of clients.

**Symptom.** Two writers shared a key and a stream. After a failed condition of one, the other's true condition got
`condition_failed` with a wrong position.

**Cause.** Every entry had session 0, so two fallbacks with one sequence number were the same entry, and the shard took the
second append for a repeat of the first.

**Fix.** Each signing has a random session.

**Test.** "another writer's failed condition on the same stream does not refuse a true one" in `client.test.ts`.

**Cost.** None.
