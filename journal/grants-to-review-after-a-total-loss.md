# `grants_to_review` is stale after a total loss

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After a recovery at position 0, the list was the abandoned history's, and omitted a revoked administrator whose key appended again.
- **Cause:** From reading: `cmd/chainlog/recover_grants.go` keeps the earlier list if the new one is empty, as it is until the genesis is applied.
- **Fix:** None was attempted.
- **Test:** None.
- **Cost:** None.
