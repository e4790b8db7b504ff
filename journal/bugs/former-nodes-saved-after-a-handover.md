# Former nodes issued receipts after a handover

**Found by** an independent model-run test of restores.

**Symptom.** Nodes that had lost their mount of the store kept running while the country was restored on new nodes. 10 s after `store take-over` they saved an event at a position that the restored country had used.

**Cause.** Only the store told former nodes of their successor, and nothing asked whether they still ran.

**Fix.** `restore --topology` asks the registry's nodes, unless the store is read-only, and `store take-over` asks those that the registry has removed. Both refuse if one knows a leader among them.
A reversal is not affected, since the mistaken copy's nodes are not in its registry. Former nodes that neither the new nodes nor the store can reach keep serving: only a lease would stop them, and appends would then depend on the store.

**Test.** `TestCountryIsRehearsedAndThenRestoredWithoutItsNodeKeys` requires both refusals. It then pauses the former nodes for the handover, which used to run beside them.

**Cost.** Either command waits up to 3 s for a former node that does not answer.
