# The TypeScript client yielded unchecked stubs

**Found by** a model-run review of the documented limits.

**Symptom.** `readShard` yielded a stub, and records of a log that contradicted a known head, and failed only later. A caller
that left the loop early never saw the error.

**Cause.** It checked a stub when the replay reached its tombstone, and a head when it reached its size.

**Fix.** It fetches and checks the tombstones of each page first, so a replica that withholds content is replaced by another.
Known heads need a consistency proof before the first record.

**Test.** The two tests of `history.test.ts` that start with "a read yields".

**Cost.** One request for each known head, and for each page with stubs.
