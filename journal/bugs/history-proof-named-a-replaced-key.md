# A history proof named an issuer's replaced key

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** For one event, the proof by position named the issuer's current key, and the proof by key its replaced one.
- **Cause:** `prove --key` searched for rotations only if the file did not verify without them.
- **Fix:** It always adds the rotations of the paths' grants. The format has no checkpoint, so it cannot prove that none was removed later.
- **Test:** `TestHistoryProofNamesTheRotatedKeyOfAnIssuer`.
- **Cost:** Each `prove --key` reads the shard's rotations.
