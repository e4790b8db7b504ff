# A witness ignored a known key's invalid signature

**Found by.** An independent model-run reading of the code.

**Symptom.** By reading: it cosigned such a head, where `tlog-witness` requires 403.

**Cause.** `VerifyHead` ignores an invalid signature beside a valid majority.

**Fix.** The witness checks each signature of a replica's key.

**Test.** `internal/server/witness.TestInvalidSignatureIsForbiddenOnlyIfItsKeyIsKnown`.

**Cost.** None recorded.
