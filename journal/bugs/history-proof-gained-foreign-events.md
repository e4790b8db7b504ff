# `verify --key` accepted another key's events

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Two proofs of one head, merged by hand, passed as one key's history: a held container showed another one's release.
- **Cause:** Nothing signs a file's list of keys, and both `verify` and TypeScript's `verifyHistory` checked only that the expected key was among them.
- **Fix:** `verify` requires that every key is a spelling of the expected one. TypeScript knows no spellings, so it refuses entries of any key that the caller did not name.
- **Test:** `TestVerifyRefusesAHistoryWithAnotherKey`, and `a history with entries of another key is refused` in TypeScript.
- **Cost:** Two kinds of honest file need their spellings named; see the changelog.
