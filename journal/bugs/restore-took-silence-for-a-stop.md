# `restore --topology` took silent nodes for stopped ones

**Found by** a model-run review of the known issue that [former nodes issue receipts after a handover](former-nodes-saved-after-a-handover.md).

**Symptom.** With a former majority paused or behind a partition, the restore and the handover succeeded without a question. That majority then issued receipts which the restored country lacked.

**Cause.** The check refused only for a node that answered and knew a leader.

**Fix.** The restore refuses while the nodes that may run are a majority of any replica set. A node counts as stopped if its address refuses the connection, or if `--lost-node` names it.

**Test.** `TestRestoreOntoNewNodesRefusesBesideASilentMajority`.

**Cost.** After the loss of a site, the restore needs that flag, and waits up to 6 s for silent nodes.

## What no fix reaches

Take a former majority and its writers that reach neither the store nor a new node: they were named as lost, were started again, or a firewall refused the restore's connections for them.
They receive the same messages as in a run in which the store is down and nothing was restored. In that run they must issue receipts, since an outage of the store stops no append. So they issue them in both.

| Option | Result |
|---|---|
| A lease in the store, which the handover waits out | Every outage of the store stops all appends, and safety then depends on clocks. |
| A lease from the witnesses | Optional, and in other countries, which must not be able to stop a shard. |
| Writers ask the store or the new nodes | They have no access to the store, and know only the former seeds. Those that have the new registry already reject the former heads. |

`TestFormerNodesThatAreNamedAsLostIssueNoReceiptAfterAHandover` is the expected failure.
