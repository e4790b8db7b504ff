# A reconnect undid `recover`

**Found by.** An intermittent failure of `TestRebootedNodesWaitForTheirPeersOrForRecovery`.

**Symptom.** With one node gone, a reconnect just after `recover` left the shard waiting for that node.

**Cause.** A reconnect suspends a provisional generation, which then needed answers from all nodes.

**Fix.** After a mere reconnect the founder's disk is current, so answers from intact nodes that intersect every quorum suffice.

**Tests.** `TestRecoveredGenerationResumesAfterAReconnectWhileANodeIsGone`.

**Cost.** None.
