# A Writer's window stayed at one entry

**Found by** an independent model-run check of recorded requests.

**Symptom.** After the network's latency rose, Writers with a timeout of 300 ms refused 90% of their entries on an idle shard.

**Cause.** The window took all latency above the lowest ever seen for queueing.

**Fix.** The latency of a lone attempt becomes the new base.

**Test.** `client.TestWindowGrowsAgainAfterTheLatencyHasRisen`.

**Cost.** None.
