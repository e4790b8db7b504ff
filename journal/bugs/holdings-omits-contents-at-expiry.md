# `holdings` omitted contents whose rows expired during the call

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A container's contents were live in one shard, and their packings expired in another during the call. `holdings` of both omitted them.
- **Cause:** Rows are read at pinned positions, but candidates and children come from the current indexes. The client determined which keys those lack only before it read them.
- **Fix:** If a view has advanced, the client lists the indexed keys again afterwards, and loads each that has left an index, for any reason. It repeats that at most once for each level of packing. `GetRows` reports `latest_position`, so that a lagging view cannot answer that listing. A view [reads the history](holdings-omits-child-at-erasure.md) of a parent that expires after its refresh.
- **Test:** `TestHoldingsKeepContentsWhoseRowsExpireInOneShardDuringTheCall` and `TestChildKeysKeepAParentThatExpiresDuringTheRefresh`.
- **Cost:** `holdings` of several busy shards older than a day lists their keys at least twice; it searches no key twice. Both the client and the views need this version.
