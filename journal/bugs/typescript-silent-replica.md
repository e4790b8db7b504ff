# One silent replica failed every TypeScript append

**Found by** an independent model-run test of clients.

**Symptom.** With a timeout of 3 s and the first node paused, no append was saved.

**Cause.** Every call started at the first node and waited 3 s for it.

**Fix.** After 500 ms a call probes its node and the others, and leaves a node that is much slower than another. A node that did
not answer is called last.

**Test.** "an append with a timeout of 3 s leaves a silent replica for the others" in `client.test.ts`.

**Cost.** A small request to each replica for every 500 ms that a call lasts.
