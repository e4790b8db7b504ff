# An abandoned history serves the clients that reach nothing else

**Found by** a model-run review of recoveries, as a known issue.

**Symptom.** Former nodes that were named as lost still ran. They served an event that the restored country had erased, under their own allowlist.

**Cause.** A majority of them confirms its own registry, and they reach neither a later epoch nor the store.

**Fix.** None is possible. They and their clients receive the same messages as in a run without a recovery, in which they must serve; [the options](restore-took-silence-for-a-stop.md#what-no-fix-reaches) are the same as for receipts.
`recover` and `restore --topology` refuse until the operator names those nodes as lost.

**Test.** `TestClientThatReachesOnlyFormerNodesReadsNoAbandonedHistory` is the expected failure. It does not cover a lost node at feature level 1.
