# A copy of grants briefly revives a revoked key

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With 10,000 grants, `revoke` exited with 0 during `shard create`. The key then saved an event in the port, before `shard create` revoked its copy.
- **Cause:** The copy issues the grants that it read earlier, and checks the source afterwards. A `revoke` in between finds nothing in the port.
- **Fix:** None. Two designs were rejected without an implementation. A check before each batch only shortens the interval, because no entry is atomic across shards. A wait in `revoke` needs a registry entry that marks a copy in progress, which is a new format.
- **Test:** `TestCopyIssuesNoGrantToAKeyThatWasRevokedSinceItsSelection`, expected to fail.
