# A receipt proved nothing to a third party

**Found by.** A model-run review of the documented limits.

**Symptom.** A writer without the `read` permission had no evidence that its entry was saved.

**Cause.** A receipt was a position and a chain hash, without a signature.

**Fix.** Each response has [a majority-signed head and a proof](../decisions/receipts.md). Both clients can keep them as a file, which verifies with only the trust
file.

**Test.** `test/commands/testdata/script/receipts.txtar`, `clients/typescript/test/receipt.test.ts`.

**Cost.** A new append protocol, with 68 bytes for each signer and the proof's hashes in each response. Checking one took 32 µs.
