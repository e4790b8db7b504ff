# `recover` offered a prefix that no peer could copy

- **Found by:** an independent model-run test of `recover`.
- **Symptom:** After the offered loss was accepted, the other replicas reported `catch_up_failed` for good.
- **Cause:** The check of a damaged store started at its last checkpoint, and resolved no stub.
- **Fix:** The prefix ends before any damaged record, and before any stub whose tombstone it lacks.
- **Test:** `TestRecoverOffersNoPrefixWithAStubWhoseTombstoneFollowsIt`, `TestRecoverOffersNoPrefixWithDamageBeforeItsCheckpoint`.
- **Cost:** The prefix can be much shorter.
