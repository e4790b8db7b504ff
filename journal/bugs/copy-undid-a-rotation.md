# `shard create` undid an operator's rotation

- **Found by:** an independent model-run review of [the preceding fix](copy-kept-a-rotation-by-a-replaced-key.md). No release has this.
- **Symptom:** During `shard create`, a grant was rotated in all shards, and again in the port. Afterwards the second key held it there, not the third.
- **Cause:** The correction gave the copy the source's key, whoever had rotated it.
- **Fix:** It keeps a rotation by an issuer, or by the source's key.
- **Test:** `TestCopyKeepsARotationByTheOperator`, `TestCopyKeepsARotationByTheReplacementKey`.
- **Cost:** None.
