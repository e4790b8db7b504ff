# The clients did not build for their users

**Found by.** An independent model-run test of packaging.

**Symptom.** `npm pack` in a fresh clone had no code. `client` compiled for neither Windows nor 32-bit ARM. The documents used a tag that a clone
lacks.

**Cause.** Nothing built the package before packing. `client` depended on Unix system calls and a 64-bit `int`.

**Fix.** A `prepack` script builds it, `client` needs neither, and the documents name the commit.

**Test.** `clients/typescript/test/package.test.ts`, and the builds for Windows and ARM in `.ci/run`. No test covers the tag.

**Cost.** None recorded.
