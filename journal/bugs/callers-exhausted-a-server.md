# Callers without a grant exhausted memory and descriptors

**Found by.** An independent model-run test of overload.

**Symptom.** 16 frame headers blocked large appends, 200 truncated frames took 4.5 GB, and idle streams made a node exit. A reader's 400 unread
responses took 5.8 GB.

**Cause.** Each limit covered one symptom, and callers without a grant shared it with writers.

**Fix.** Nodes, relays and views have [budgets](../decisions/budgets.md), with one small share for all callers without a grant. Storage has a reserve of
descriptors.

**Test.** `test.TestStalledCallersHoldBoundedMemoryAndBlockNoClient`, `test.TestIdleConnectionsAboveTheDescriptorLimitStopNoServer`.

**Cost.** A server closes idle streams, and transfers below 16 KiB/s. The CPU time of a frame did not change measurably.
