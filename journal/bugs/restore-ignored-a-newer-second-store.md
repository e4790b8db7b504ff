# A restore ignored a second store that was ahead

**Found by** an independent model-run test of the change that gave each store its own tail.

**Symptom.** One of two stores was down while 100 receipts reached the other. After the loss of all disks, `restore --topology` from the first lost them, and every command exited with 0.
With the nodes' own configurations, `recover` asked for a restore that gave the same short registry again. And `recover --lost-node` gave up the receipts of a store that was not mounted.

**Cause.** `restore` read one store, which can now lag without bound. `recover` asked about a store that it cannot read only together with heads or a known loss of data.

**Fix.** `restore` reads both stores of `node.json`, or `--second-store`. For both commands, a single store that records a second one counts as incomplete, until that record is deleted or the loss is accepted. A lost node accepts no loss of stored records.

**Tests.** `TestRestoreKeepsTheReceiptsThatOnlyTheSecondStoreHas` and `TestHeadDoesNotAcceptTheLossOfUnusableObjects`. The two tests that restore from each store alone now first remove or hide that record.

**Cost.** A restore from one of two stores takes that step, and `recover --lost-node` during an outage of the store needs `--accept-loss-after`.
