# A damaged copy of the registry kept a country's only node from starting

**Found by** an independent model-run test of the core.

**Symptom.** After one flipped bit, the node that had replaced the first one waited for good for another node to serve the registry.

**Cause.** It deleted the copy, and read its own intact replica only after the copy listed the node.

**Fix.** A node without a copy first reads its stored replica, up to the head that was synced with it. A model-run review showed that after a kill, that head could precede the registration of a new node. So the replica now syncs the first head that is known to list the node.

**Test.** `TestOnlyNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica`, `TestKilledNodeReplacesItsDamagedRegistryCopyFromItsOwnReplica`.

**Cost.** One more sync of the registry's replica after each start.
