# A node uploaded segments into an empty mount point

**Found by** an independent model-run test of the object store.

**Symptom.** A node started before its store was mounted. After `compact`, the erased payload was still on its own disk, below the mount.

**Cause.** A node claimed any store without a marker, took its objects for lost, and uploaded them again.

**Fix.** A store is claimed only if the node has never seen one, and neither the replica nor a peer has objects. Each upload checks the marker first.

**Tests.** `TestNothingIsWrittenToAStoreThatIsNotMounted`, `TestNewNodeDoesNotClaimAnEmptyStoreBesidePeersWithObjects`.

**Cost.** One listing for each upload. The operator marks an empty store that replaces a lost one.

**Open.** A node that has never used the store still claims an empty mount point, if one of its shards has no objects or its peers have not answered yet. An independent model-run review showed that on real processes. Marking a directory only on the operator's command would close it.
