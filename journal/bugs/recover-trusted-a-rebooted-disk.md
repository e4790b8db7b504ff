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

**Limit.** If every node answers, but old images and lost disks form a majority, no design can detect the lost receipts from the nodes. Take two runs that are equal until A's disk has the content I and C stops:

1. A loses power at I. B loses its disk. Only one disk of three has failed, and no receipt is lost.
2. A and B issue a receipt. A reboots from I. B loses its disk.

In both, A has I and no memory, B has nothing, and C has received nothing since. Every decision from those states is the same in both runs.
So `recover` either continues in the second, or demands an accepted loss in the first. The latter would apply to every power loss with one damaged disk, would make that flag routine, and would save no receipt.

The runs differ only if something outside A's and B's disks learns of each receipt before it is issued. Waiting for C, a witness or the object store ends appends when that one is down, unless it is one more voter,
to whose majority the same argument applies. A counter in hardware that survives a restored image is a disk that is assumed never to fail. A copy that is made after the receipt narrows the interval and does not close it.
The receipt's holder does know, so `recover` checks a consumer's `--head` (`TestOnlyAHeadShowsTheReceiptsOfAnOldImageAndALostDisk`, which replaces the expected failure `TestRecoverRefusesWhenAnOldImageAndALostDiskFormAMajority`).
