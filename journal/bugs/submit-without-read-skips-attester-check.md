# `submit` without `read` saves one holder's second attester in a port

- **Found by:** an independent model-run review of 3835745. 174df3d has the bug too.
- **Symptom:** A port's grant was prepared, and an attester then rotated to its key in the country's shard. A key without grants submitted it, with exit code 0.
- **Cause:** The check reads the rotations, and omits a shard that the key or its address may not read.
- **Fix:** None. A refusal would stop every attester's grant from such a key or [address](prepare-attester-outside-allowlist.md). A check on the node needs a new call, which was not tried.
- **Test:** `TestSubmitWithoutReadGivesNoHolderASecondAttester` is expected to fail.
