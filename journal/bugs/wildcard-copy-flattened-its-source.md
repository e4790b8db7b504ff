# A copy to a wildcard flattened its source

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After `shard copy-grants 'nl/*' --from nl --delegated-grants flatten`, a scanner in `nl` outlived its broker's revocation.
- **Cause:** The wildcard made the source a destination too.
- **Fix:** The source is skipped, and refused as the only destination.
- **Test:** `TestCopyToAWildcardLeavesItsSourceUnchanged` and `TestCopyRefusesAWildcardOfOnlyItsSource`.
- **Cost:** None.
