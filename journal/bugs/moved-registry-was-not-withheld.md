# An abandoned registry that had moved its replicas was not withheld

- **Found by:** an independent model-run test of the withheld registry.
- **Symptom:** A recovery gave up two moves of the registry. The lost node restarted and served its copy, and `network set` got `outcome_unknown`.
- **Cause:** The node asked only the replicas that its abandoned copy listed, and needed a majority of them to exclude the copy.
- **Fix:** It asks every node of its copy. One confirmed head that lacks its records suffices, unless a majority of the listed replicas holds them.
- **Test:** `TestLostNodeWithholdsARegistryThatMovedItsReplicas`, with two and three moves.
- **Cost:** A start makes requests to every node. Unless a majority of the replicas holds the copy, it waits for all of them: 3 s for a silent node, and 4.5 s for a replica that lags and has no leader.
- **Still open, without a test:** A copy is served if a majority of the replicas that it lists holds it, as when the only replica was moved to the lost node.
