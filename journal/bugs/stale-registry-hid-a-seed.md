# A client with a stale registry never asked its other seed again

**Found by** an independent model-run review of the handling of stale seeds.

**Symptom.** A view had two seeds: a replaced node, and a current one that was paused for the view's first 4 s. The view stayed unready until it was restarted.

**Cause.** The background update chose among the nodes of its copy of the registry, and reached a seed only if that copy listed a single node.

**Fix.** After each failure of a registered node, the client also checks the seeds that its copy does not list. A second review showed that pending reads kept the old replicas; they now start again if one fails after the list has changed.

**Test.** `TestPendingReadsTurnToTheReplicasOfANewerRegistry`, `TestClientWithAStaleRegistryReturnsToASeedThatWasDown`.

**Cost.** One request to each such seed after a failure. A silent one delays the next poll by its timeout.
