# Later lines passed a conditional one after a key replacement

**Found by** an independent model-run test of [the fix for a replaced key](replaced-key-blocked-an-outbox.md), which caused it. No release has it.

**Symptom.** After a restore, a new key without `read` repeated a file while the former key was live. A conditional hold was refused for good because of the line after it.

**Cause.** Former signatures that the new key cannot check were resent in one request, with conditions that always fail. The shard saved the hold's fallback and appended the later lines. The hold was signed again only afterwards.

**Fix.** Such a request ends at its first conditional entry, so that entry is signed again before any later one is sent.

**Test.** `TestKeyWithoutReadPermissionKeepsALostConditionalEntryInOrder`. The tester's case passes.

**Cost.** In that situation, each conditional line takes a few round trips and syncs of its own.
