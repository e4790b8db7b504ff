# An interrupted quarantine was never repeated

**Found by** an independent model-run test of full disks, on real processes.

**Symptom.** A diverged node had no free inode for 12 s. Its replicas then stayed `stale` with `catch_up_failed`, although the disk had space, and a restart did not help. A crash at that point had the same effect.

**Cause.** The quarantine removes the Raft log, and then moves the store. If the second step failed, the replica opened again without a vote, and only voters were compared with the majority.

**Fix.** Before the replica stops, the node creates the empty file `diverged` in its directory. If that finds no space, nothing has changed, and the next check tries again.
A marked replica outside its Raft group is compared like a voter. The file decides nothing by itself: a majority must still contradict the replica, and hold every position.

Two other designs were rejected without a trial. Moving the store first lets a crash leave the Raft log of the abandoned history, and a founding floor that is not durable.
Comparing every stale replica would also move those that wait for `recover`.

**Test.** `TestQuarantineThatWasInterruptedAfterTheRemovalOfTheRaftLogIsRepeated` ends the process between the two steps. The case that first showed the bug passes.

**Cost.** One empty file, which earlier releases ignore, and one lookup a second for each replica outside its group.

**Still open.** A diverged replica that cannot sync is not quarantined, since the quarantine would lack the records that only the write-ahead log has: `TestDivergedReplicaThatCannotSyncIsQuarantined`.
