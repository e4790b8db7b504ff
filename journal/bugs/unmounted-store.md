# A node uploaded segments into an empty mount point

**Found by** an independent model-run test of the object store.

**Symptom.** A node started before its store was mounted. After `compact`, the erased payload was still on its own disk, below the mount.

**Cause.** A node claimed any store without a marker, took its objects for lost, and uploaded them again.

**First fix.** A node claimed a store only if it had never seen one, and neither the replica nor a peer had objects. An independent model-run review showed on real processes that a new node still claimed an empty mount point, if one of its shards had no objects or its peers had not answered yet. A mistyped S3 prefix has the same effect.

**Fix.** No node marks a store; the operator does, and `dev` and a local `bench` do for theirs. Each listing and each upload checks the marker first.

**Tests.** `TestNothingIsWrittenToAStoreThatIsNotMounted`, `TestNewNodeDoesNotClaimAnEmptyStoreBesidePeersWithObjects`, `TestNewNodeDoesNotClaimAnEmptyStoreBesidePeersWithoutObjects`.

**Cost.** One listing for each upload, and one step when a store is set up. A store that is in use has its marker.
