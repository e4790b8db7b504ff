# `grant` on a wildcard missed a new port

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A port opened during `grant --from-file`. Both commands exited with 0, and the port lacked the grants.
- **Cause:** `grant` resolved the wildcard once, and `shard create` copies only the grants that exist when it reads them.
- **Fix:** `grant`, and `revoke` and `rotate` with `--grant 1`, resolve the wildcard again at the end. They fail with `unsafe_change` and name each new shard. A later shard copies the finished change.
- **Test:** `TestWildcardGrantNamesAShardThatWasCreatedWhileItRan`.
- **Cost:** These commands also need a majority of the registry at their end.
