# `recover` trusted a rebooted node's disk

**Found by** a model-run review of the limits in the guarantees, and reproduced on real processes. An independent model-run test with recorded histories reached the same state by following the runbook for a missing mount.

**Symptom.** Nodes 1 and 2 held 100 receipts. Node 1 rebooted from an older image while node 2 was down. `recover` exited with 0, without any flag, and continued from position 1.

**Cause.** An absent node was awaited only if it formed a quorum with nodes that knew of a loss. An old image knows of none.

**Fix.** `recover` needs an answer from every node that may hold a replica, former ones included, or its name in `--lost-node`. `status` prints that flag.
Counting only unconfirmed replicas as doubtful would miss a disk that was confirmed but has not caught up, and `trust_disk_after_reboot`.

Three related gaps are closed. A lost replica of the registry now makes `recover` wait for every other node's copy. And a replica that has learned
that its node ran on a later disk stores that fact, which a restart used to erase. A log whose Raft ID the newest membership has replaced counts as lost data.

**Tests.** `TestRecoverAfterARebootFromAnOldImageWaitsForTheAbsentNode`, `TestRecoverDoesNotTrustALogWhoseRaftIDWasReplaced`, `TestSupersededDiskStaysSupersededAfterARestart`, `TestRegistryRecoveryWithALostReplicaWaitsForEveryCopy`.

**Cost.** After a reboot with a node gone, `recover` needs `--lost-node`. Write-ahead log records have one more flag, which e21c547 ignores.

**Limit.** If every node answers, but old images and lost disks form a majority, no disk holds the receipt or any trace of it. The disks
equal those of a run in which it was never issued. Only a consumer's head, given with `--head`, shows the difference
(`TestRecoverRefusesWhenAnOldImageAndALostDiskFormAMajority`). Refusing would make every power loss with one damaged disk need an accepted loss, and save no receipt.
