# `recover` gave up receipts that the object store held

**Found by** an independent model-run test of recoveries over time.

**Symptom.** After the restore of a backup, `recover --head` exited with 0 and never named a port that had opened since, with 100 stored receipts. After a move it called the store's chunks invalid, and offered only their loss.
On a node without `object_store` it dropped the stored receipts without a word.

**Cause.** The recovery of a registry did not read the store, and no recovery asked whether the other nodes have one.

**Fix.** The store's registries are evidence for `chooseHistory`, which refuses a shorter one and names `restore --from-store`. One node that is restored in that way gives the others the longer registry, and the backup's records remain too.
So `recover` needed no second way to copy a registry. A store that only a peer has counts as unreachable.

**Tests.** `TestRecoverKeepsAPortThatOnlyTheStoreHas` and `TestNodeWithoutTheStoreGivesUpNoStoredReceipt` require the refusal, follow its remedy and read the receipt.
The ownership tests that restore an older registry on purpose now accept that loss.

**Cost.** With an unreachable store, the registry needs `--accept-loss-after` like every other shard.
