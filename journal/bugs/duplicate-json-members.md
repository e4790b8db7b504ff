# A proof with a duplicate member verified

**Found by** an independent model-run test of audits and proofs.

**Symptom.** `verify` accepted a proof in which a forged `data` member preceded the genuine one. A parser that keeps the first
member reads the forgery.

**Cause.** Both implementations kept the last of two members with one name.

**Fix.** Both refuse a duplicate member, however it is escaped. `verify` does so in lines of receipts too.

**Test.** `TestFileWithADuplicateMemberIsRefused`; "a proof with a duplicate member is refused" in `vectors.test.ts`.

**Cost.** One more pass over each file, and in TypeScript over each response.
